"""The statements that docs/backup-and-move.md lets a `resume` demand, so that a needless demand fails."""

from fedkin.client.admin import AdminClient
from fedkin.protocol.transfer import get_cluster_id


def select_statements(admin: AdminClient, name: str) -> dict[str, bool]:
    """Return options of `resume_federation`. Of the plan it reads only what the archive holds."""
    status = admin.find_phase(name)
    if not status or status.phase != "suspended":
        return {"take_over": False, "keep_training": False}
    plan = admin.get_take_over_plan(name, checks_owner=False)
    is_restored = status.generation == 1 and bool(status.source_id)
    is_foreign = is_restored and get_cluster_id(status.source_id or "") != status.cluster_id
    has_owner = plan.head.phase in ("active", "moved") if plan.head else bool(status.hand_over)
    has_unknown_owner = is_foreign and plan.chain_state != "complete"
    return {"take_over": has_owner or has_unknown_owner, "keep_training": is_restored}


def resume_federation(admin: AdminClient, name: str) -> None:
    statements = select_statements(admin, name)
    admin.resume_federation(
        name, confirm=name, take_over=statements["take_over"], keep_training=statements["keep_training"]
    )
