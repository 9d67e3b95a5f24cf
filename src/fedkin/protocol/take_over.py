"""The statements that the resumption of a federation needs. The node enforces them, and the command too."""

from collections.abc import Iterable

from msgspec.structs import asdict, replace

from fedkin.protocol.archive import TakeOverPlan, TakeOverRequest
from fedkin.protocol.errors import ConflictError, UnavailableError
from fedkin.protocol.messages import FederationSettings, Phase, Receipt

_RULE_SETTING_NAMES = {"weighting_rule", "rule_parameters"}


def describe_unknown_changes(plan: TakeOverPlan) -> str | None:
    """Return why the archive may lack a change of credentials."""
    if plan.head and plan.head.phase == "moved" and plan.head.location:
        endpoints = ", ".join(plan.head.location.endpoints)
        return f"the federation has moved since to {endpoints}, which must not serve it any more"
    return {
        "no_archive": "the cluster has no archive",
        "no_chain": "the cluster's archive has no record of this federation",
        "unreachable": f"the archive is unreachable ({plan.cause})",
        "incomplete": f"the archive is incomplete ({plan.cause})",
    }.get(plan.chain_state)


def list_changed_settings(first: FederationSettings, second: FederationSettings) -> list[str]:
    return [name for name, value in asdict(first).items() if getattr(second, name) != value]


def repeat_changed_settings(
    current: FederationSettings,
    base: FederationSettings,
    later: FederationSettings,
    names: Iterable[str] = (),
) -> FederationSettings:
    """Return `current` with the changes from `base` to `later`, and the later values of `names`."""
    names = {*names, *list_changed_settings(base, later)}
    return replace(current, **{name: value for name, value in asdict(later).items() if name in names})


def merge_settings(
    current: FederationSettings, plan: TakeOverPlan, local_settings: FederationSettings | None
) -> FederationSettings:
    """Return the settings after the resumption. Of two retentions it keeps the longer one."""
    if not (later := plan.later_settings or local_settings):
        return current
    later = replace(
        later,
        upload_retention_s=max(later.upload_retention_s, current.upload_retention_s),
        history_retention_s=max(later.history_retention_s, current.history_retention_s),
    )
    kept_names = "encoding", "running_statistics", *plan.kept_setting_names
    if current.weighting_rule != later.weighting_rule and _RULE_SETTING_NAMES.intersection(kept_names):
        kept_names += tuple(_RULE_SETTING_NAMES)  # The parameters of one rule are invalid for another.
    kept = {name: getattr(current, name) for name in kept_names}
    if set(current.catalog_fingerprints or ()) <= set(later.catalog_fingerprints or ()):
        kept.pop(
            "catalog_fingerprints", None
        )  # The repetition of an extension has registered an earlier one.
    return replace(later, **kept)


def check_first_model_phase(name: str, phase: Phase) -> None:
    if phase == "suspended":
        raise ConflictError(
            f"federation {name!r} is suspended, and may lack a later revocation, erasure or partition of the "
            "client whose model is to be copied: repeat this after 'resume'"
        )


def describe_later_upload(name: str, receipt: Receipt) -> str:
    return (
        f"the archive has later uploads than this copy, such as sequence {receipt.sequence} of "
        f"{receipt.client_id}: to keep them, back this copy up to a file, and run 'fedkin federation restore "
        f"--from-archive {name} --replace'"
    )


def check_statements(
    name: str, plan: TakeOverPlan, request: TakeOverRequest, *, is_deleted: bool = False
) -> None:
    """Raise unless `request` may take the federation over. One error names every missing statement.

    `is_deleted` is evidence of a deletion from another source than the archive.
    """
    prefix, reasons, options = f"federation {name!r} stays suspended", [], []
    if plan.chain_state == "unreachable":
        raise UnavailableError(f"{prefix}, because {describe_unknown_changes(plan)}")
    if plan.is_owner_running:
        raise ConflictError(
            f"{prefix}, because {plan.other_owner} still serves it. Stop that cluster, or suspend the "
            "federation there. To test this copy instead, pass --rehearsal"
        )
    if plan.other_owner and not request.takes_over:
        options.append("--take-over")
        reasons.append(
            f"{plan.other_owner} has not given it up, and may only be down or cut off: if it is stopped for "
            "good, pass --take-over, or to test this copy, pass --rehearsal"
        )
    if (is_deleted or (plan.head and plan.head.phase == "deleted")) and not request.undeletes:
        options.append("--undelete")
        reasons.append("it was deleted after its backup: delete it again, or pass --undelete")
    if (cause := describe_unknown_changes(plan)) and not request.trusts_credentials:
        options.append("--trust-credentials")
        reasons.append(
            f"revoked tokens could become valid again, since {cause}: repeat the later changes yourself, "
            "and pass --trust-credentials"
        )
    if plan.required_omission and not request.accepts_missing:
        options.append("--accept-missing")
        reasons.append(
            f"its restore has left out a part of a damaged backup ({plan.required_omission}): repair the "
            "archive and restore it again, or pass --accept-missing"
        )
    if plan.missing_extension_count and not request.accepts_missing:
        options.append("--accept-missing")
        reasons.append(
            f"it lacks {plan.missing_extension_count} extensions of the model: first repeat each 'fedkin "
            "federation extend' or 'extend-catalog' with the same file, or if that is lost, pass "
            "--accept-missing, which refuses the clients of those shapes"
        )
    if plan.later_upload and not request.accepts_missing:
        options.append("--accept-missing")
        reasons.append(
            f"{describe_later_upload(name, plan.later_upload)}. To lose them, pass --accept-missing"
        )
    decided_ids = {*request.skipped_erasure_ids, *request.confirmed_erasure_ids}
    if client_ids := [each for each in plan.unconfirmed_erasure_ids if each not in decided_ids]:
        options += [f"--confirm {each}" for each in (name, *client_ids)]
        reasons.append(
            f"another cluster has erased {', '.join(client_ids)}, or changed their tokens: "
            "pass --confirm CLIENT_ID or --skip-erasure CLIENT_ID for each"
        )
    if reasons:
        raise ConflictError(
            f"{prefix}, because {'. Also, '.join(reasons)}. To proceed, add to 'fedkin federation resume "
            f"{name}': {' '.join(dict.fromkeys(options))}"
        )
