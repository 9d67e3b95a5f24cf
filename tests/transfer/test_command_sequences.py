"""Seeded sequences of an operator's commands, checked against a model of what must hold.

There are two workstations with a log each, a caller of plain HTTP, and three clusters. Any command may be
interrupted and repeated, and any request may arrive again later.
"""

import random
import re
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import pytest

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.change_log import read_change_log
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.names import hash_token
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.transfer.interruptions import InterruptingAdmin, Interruption, StallingAdmin, interrupt_after

BODY = create_body(1.0, size=4)
STEP_COUNT = 30


@dataclass
class ExpectedClient:
    token: str | None
    sequence: int = 0
    """Of the last upload, which a restore may have lost."""
    version: int = 0


class Operator:
    def __init__(self, clusters, name, directory, generator, monkeypatch):
        self.production, *self.spares = clusters
        self.name, self.directory, self.generator = name, directory, generator
        self.monkeypatch = monkeypatch
        self.log_paths = [directory / f"{host}.changes.jsonl" for host in ("office", "laptop")]
        self.clients, self.old_tokens, self.late_attempts = {}, [], []
        self.uploads, self.erased_uploads, self.backups = set(), set(), []
        """An upload is (client_id, sequence), and a backup is its path and its uploads."""
        self.real_branch_ids = set()
        self.production.create_federation(name, create_parameters(size=4))
        for client_id in "abc":
            with self.open_admin(self.production) as admin:
                self.clients[client_id] = ExpectedClient(admin.enroll_clients(name, [client_id])[0].token)
            self.upload_parameters(client_id)
        self.back_up_federation()

    @contextmanager
    def open_admin(self, cluster, create_admin=lambda cluster: InterruptingAdmin(cluster, b""), path=None):
        """The office shares the nodes' machine. The laptop has a host name of its own."""
        with self.monkeypatch.context() as patches, create_admin(cluster) as admin:
            admin.changes.path = path or self.generator.choice(self.log_paths)
            if admin.changes.path == self.log_paths[1]:
                patches.setattr("socket.gethostname", lambda: "laptop")
            yield admin

    def run_command(self, cluster, command, trigger=b"no request"):
        """Perhaps interrupt it first. Keep the request that contains `trigger` for a late delivery."""
        path = self.generator.choice(self.log_paths)
        if self.generator.random() < 0.5:
            interruptions = interrupt_after(self.generator.randint(1, 12))
            with (
                self.open_admin(cluster, lambda each: InterruptingAdmin(each, interruptions), path) as admin,
                suppress(Interruption),
            ):
                return command(admin)
        with self.open_admin(cluster, lambda each: StallingAdmin(each, trigger), path) as admin:
            result = command(admin)
        if admin.stalled_request and cluster is self.production:
            self.late_attempts.append((cluster, admin.stalled_request))
        return result

    def open_client(self, client_id, token):
        return RawClient(self.production, token, f"/v1/federations/{self.name}/clients/{client_id}")

    def set_token(self, client_id, token):
        if old_token := self.clients[client_id].token:
            self.old_tokens.append((client_id, old_token))
        self.clients[client_id].token = token

    def upload_parameters(self, client_id):
        if (client := self.clients[client_id]).token:
            client.sequence += 1
            path = f"/uploads/{client.sequence}?return=model"
            response = self.open_client(client_id, client.token).send("PUT", path, BODY)
            assert int(response.headers["fedkin-version"]) > client.version
            client.version = int(response.headers["fedkin-version"])
            self.uploads.add((client_id, client.sequence))

    def rotate_client(self, client_id):
        credentials = self.run_command(
            self.production, lambda admin: admin.rotate_client(self.name, client_id), b"/credentials"
        )
        self.set_token(client_id, credentials.token)

    def revoke_client(self, client_id):
        self.run_command(self.production, lambda admin: admin.revoke_client(self.name, client_id), b"DELETE")
        self.set_token(client_id, None)

    def revoke_by_plain_http(self, client_id):
        with self.open_admin(self.production, path=self.log_paths[0]) as admin:
            admin.changes.check_federation(self.name, registers=True)  # A log that the node can reach.
        caller = self.open_client(client_id, self.production.admin_token)
        assert caller.send("DELETE", "/credential").status == 204
        self.set_token(client_id, None)

    def erase_client(self, client_id):
        self.run_command(
            self.production,
            lambda admin: admin.erase_client(self.name, client_id, confirm=client_id),
            b"DELETE",
        )
        self.set_token(client_id, None)
        self.erased_uploads |= {(client_id, each + 1) for each in range(self.clients[client_id].sequence)}

    def deliver_late_attempts(self, client_id):
        for cluster, request in self.late_attempts:
            if cluster is self.production:
                with StallingAdmin(cluster, b"") as admin, suppress(ConflictError):
                    admin.stalled_request = request
                    admin.repeat_request()

    def back_up_federation(self, client_id=None):
        path = self.directory / f"{len(self.backups)}.backup"
        self.run_command(self.production, lambda admin: transfer.back_up_federation(admin, self.name, path))
        self.backups.append((path, set(self.uploads)))

    def rehearse_restore(self, client_id):
        cluster, (path, _) = self.generator.choice(self.spares), self.generator.choice(self.backups)
        with self.open_admin(cluster) as admin:
            transfer.restore_federation(admin, path, replaces=True)
            admin.resume_federation(self.name, confirm=self.name, undelete=True, trust_credentials=True)
            admin.erase_client(self.name, client_id, confirm=client_id)
            if self.generator.random() < 0.5:
                admin.rotate_client(self.name, client_id)
            if self.generator.random() < 0.3:
                admin.delete_federation(self.name, confirm=self.name)

    def restore_in_place(self, client_id):
        self.restore_backup()

    def replace_cluster(self, client_id):
        """The lost cluster logs nothing more, and is used again only once it is empty."""
        lost, index = self.production, self.generator.randrange(len(self.spares))
        self.production, self.spares[index] = self.spares[index], lost
        with AdminClient(lost.endpoints, lost.admin_token) as admin:
            admin.delete_federation(self.name, confirm=self.name)
        self.restore_backup()

    def restore_backup(self):
        """The operator accepts a named branch only if it was real, and never repeats a change by hand."""
        path, uploads = self.generator.choice(self.backups)
        self.uploads = set(uploads)
        self.run_command(
            self.production, lambda admin: transfer.restore_federation(admin, path, replaces=True)
        )

        def resume_federation(admin):
            status = admin.get_phase(self.name)
            if status.phase == "suspended":
                for each in filter(lambda each: each.exists(), self.log_paths):
                    admin.changes.add_log(self.name, read_change_log(each, self.name, status.origin_id))
                causes = admin.find_missing_changes(self.name).unknown_causes
                assert all("rehearsal" in cause for cause in causes), causes
                for branch_id in self.real_branch_ids & set(re.findall(r"branch (\S+)'", " ".join(causes))):
                    admin.changes.accept_branch(self.name, branch_id)
            admin.resume_federation(self.name, confirm=self.name, undelete=True, trust_credentials=True)

        self.run_command(self.production, resume_federation)

    def check_production(self):
        self.real_branch_ids.add(self.production.admin.get_phase(self.name).branches[-1].branch_id)
        token_hashes = {
            each.client_id: each.token_hash for each in self.production.admin.list_clients(self.name)
        }
        assert token_hashes == {
            key: each.token and hash_token(each.token) for key, each in self.clients.items()
        }
        for client_id, token in self.old_tokens:
            assert self.open_client(client_id, token).send("GET").status == 401
        for client_id, sequence in sorted(self.uploads | self.erased_uploads):
            reader = self.open_client(client_id, self.production.admin_token)
            is_readable = reader.send("GET", f"/uploads/{sequence}").status == 200
            assert is_readable == ((client_id, sequence) not in self.erased_uploads), (client_id, sequence)


ACTIONS = {
    Operator.upload_parameters: 4,
    Operator.rotate_client: 4,
    Operator.revoke_client: 1,
    Operator.revoke_by_plain_http: 1,
    Operator.erase_client: 2,
    Operator.deliver_late_attempts: 1,
    Operator.back_up_federation: 2,
    Operator.rehearse_restore: 2,
    Operator.restore_in_place: 2,
    Operator.replace_cluster: 2,
}


@pytest.mark.parametrize("seed", range(6))
def test_revoked_stays_revoked_and_only_erased_uploads_are_gone(
    seed, first, second, replacement, name, tmp_path, monkeypatch
):
    generator = random.Random(seed)
    operator = Operator([first, second, replacement], name, tmp_path, generator, monkeypatch)
    operator.check_production()
    for action in generator.choices(list(ACTIONS), list(ACTIONS.values()), k=STEP_COUNT):
        client_id = generator.choice("abc")
        print(action.__name__, client_id)
        action(operator, client_id)
        operator.check_production()
