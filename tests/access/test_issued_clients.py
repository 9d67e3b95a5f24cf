"""Which clients the audit log attributes to a revoked token."""

from fedkin.protocol.audit_log import AuditEntry
from fedkin.protocol.issued_clients import list_issued_clients
from fedkin.protocol.tokens import TokenInfo


def create_token(token_id, name):
    return TokenInfo(token_id, name, "owner", "chain", "revoked", "admin", 0.0, None)


def create_entry(token_id, actor, operation, federation="chain", **fields):
    fields = {"entry_id": 0, "time_s": 0.0, "kind": "change", "address": "", "node_index": 0} | fields
    return AuditEntry(token_id=token_id, actor=actor, operation=operation, federation=federation, **fields)


def test_clients_of_namesakes_and_descendants_that_the_token_list_has_dropped_are_listed():
    alice, unrelated = create_token("alice-2", "alice"), create_token("job-2", "job")
    entries = [
        create_entry("alice-1", "alice", "set_credentials", client_ids=["by-namesake"]),
        create_entry("alice-2", "alice", "create_token", details='{"name":"job","role":"owner"}'),
        create_entry("job-1", "job", "create_token", details='{"name":"step","role":"operator"}'),
        create_entry("step-1", "step", "set_credentials", client_ids=["by-grandchild"]),
        create_entry("step-2", "step", "set_credentials", "other", client_ids=["of-another-federation"]),
        create_entry("job-2", "job", "set_credentials", client_ids=["by-listed-token"]),
        create_entry("bob-1", "bob", "set_credentials", client_ids=["by-another-name"]),
    ]
    issued_ids, _ = list_issued_clients(
        alice, [], [alice, unrelated], entries, lambda *arguments: arguments[2]
    )
    assert issued_ids == {"chain": ["by-grandchild", "by-namesake"]}
