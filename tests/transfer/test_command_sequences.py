"""Seeded sequences of an operator's commands, checked against a model of what must hold.

There are two workstations with a log each, a caller of plain HTTP, and three clusters. Any command may be
interrupted and repeated, and any request may arrive again later. `FEDKIN_SEED_COUNT` runs more seeds.
Without `registers_logs`, a cluster lists a log only after a command has used it there.
"""

import os
import random
import re
import shutil
import time
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import pytest

from fedkin.client import transfer
from fedkin.client.admin.change_log import read_change_log
from fedkin.client.transfer.backup_file import read_backup
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.names import hash_token
from fedkin.protocol.transfer import UploadBatch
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
    def __init__(self, clusters, name, directory, generator, monkeypatch, registers_logs):
        self.production, *self.spares = clusters
        self.name, self.directory, self.generator = name, directory, generator
        self.monkeypatch, self.registers_logs = monkeypatch, registers_logs
        self.log_paths = [directory / f"{host}.changes.jsonl" for host in ("office", "laptop")]
        self.clients, self.old_tokens, self.late_attempts = {}, [], []
        self.uploads, self.erased_uploads, self.backups = set(), set(), []
        """An upload is (client_id, sequence), and a backup is its path and its uploads."""
        self.real_branch_ids = set()
        self.cluster_ids = {each.endpoints[0]: each.admin.get_cluster_id() for each in clusters}
        self.deletion_times_s = {}
        """By cluster id, the Unix time of the last deletion, which may be that of a rehearsal."""
        self.production_deletion_time_s = 0.0
        self.production.create_federation(name, create_parameters(size=4))
        for client_id in "abc":
            self.enroll_client()
            self.upload_parameters(client_id)
        self.register_logs()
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

    def register_logs(self):
        """Each log then lists the other. Nothing reveals a log that was never used in a cluster."""
        for path in [*self.log_paths, self.log_paths[0]] if self.registers_logs else []:
            with self.open_admin(self.production, path=path) as admin:
                admin.changes.check_federation(self.name, registers=True)

    def enroll_client(self, client_id=None):
        client_id = chr(ord("a") + len(self.clients))
        credentials = self.production.admin.generate_credentials(self.name, client_id)
        self.run_command(
            self.production,
            lambda admin: admin.register_credentials(self.name, [credentials]),
            b"/credentials",
        )
        self.clients[client_id] = ExpectedClient(credentials.token)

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
        """Each backup replaces the previous one. The operator restores copies."""
        path = self.directory / "scheduled"
        self.run_command(self.production, lambda admin: transfer.back_up_federation(admin, self.name, path))
        copy_path = shutil.copy(path, self.directory / f"{len(self.backups)}.backup")
        self.backups.append((copy_path, set(self.uploads)))
        saved_uploads = set().union(*(uploads for _, uploads in self.backups)) - self.erased_uploads
        assert saved_uploads <= set().union(*map(read_uploads, self.directory.glob("scheduled*")))

    def move_federation(self, client_id):
        """An interrupted move is cancelled or repeated. Never do both clusters serve."""
        source, index = self.production, self.generator.randrange(len(self.spares))
        destination, path = self.spares[index], self.generator.choice(self.log_paths)
        if (status := destination.admin.find_phase(self.name)) and status.history_id:
            self.run_command(destination, self.delete_federation)

        def run_transfer(command, *arguments, trigger=b""):
            with (
                self.open_admin(source, lambda each: InterruptingAdmin(each, trigger), path) as sender,
                self.open_admin(destination, lambda each: InterruptingAdmin(each, trigger), path) as receiver,
            ):
                command(sender, receiver, self.name, *arguments)

        def interrupt_transfer(command, *arguments, max_request_count):
            trigger = interrupt_after(self.generator.randint(1, max_request_count))
            with suppress(Interruption):
                run_transfer(command, *arguments, trigger=trigger)
            statuses = filter(None, (each.admin.find_phase(self.name) for each in (source, destination)))
            assert sum(status.phase in ("active", "paused") for status in statuses) <= 1

        route = destination.endpoints, None
        interrupt_transfer(transfer.move_federation, *route, max_request_count=36)
        status = destination.admin.find_phase(self.name)
        if not (status and status.phase == "active") and self.generator.random() < 0.4:
            interrupt_transfer(transfer.cancel_move, max_request_count=10)
            run_transfer(transfer.cancel_move)
            return
        run_transfer(transfer.move_federation, *route)
        assert source.admin.get_phase(self.name).phase == "moved"
        self.production, self.spares[index] = destination, source
        self.register_logs()

    def rehearse_restore(self, client_id):
        cluster, (path, _) = self.generator.choice(self.spares), self.generator.choice(self.backups)
        client_id = client_id if client_id in "abc" else "a"  # Every backup has these.
        with self.open_admin(cluster) as admin:
            transfer.restore_federation(admin, path, replaces=True)
            self.run_resume(admin, trust_credentials=True)
            admin.erase_client(self.name, client_id, confirm=client_id)
            if self.generator.random() < 0.5:
                admin.rotate_client(self.name, client_id)
            if self.generator.random() < 0.3:
                self.delete_federation(admin)

    def delete_federation(self, admin):
        self.deletion_times_s[self.cluster_ids[admin.endpoints[0]]] = time.time()
        admin.delete_federation(self.name, confirm=self.name)

    def run_resume(self, admin, **options):
        """Pass `undelete` only after a refusal, which a deletion since the backup must explain."""
        try:
            admin.resume_federation(self.name, confirm=self.name, **options)
        except ConflictError as error:
            if "--undelete" not in str(error):
                raise
            match = re.search(r"in cluster (\w+) was deleted", str(error))
            time_s = self.deletion_times_s.get(match[1], 0.0) if match else self.production_deletion_time_s
            assert time_s > admin.get_restore_report(self.name).time_s, error
            admin.resume_federation(self.name, confirm=self.name, undelete=True, **options)

    def restore_in_place(self, client_id):
        self.restore_backup()
        self.resume_federation(client_id)

    def suspend_federation(self, client_id):
        self.run_command(self.production, lambda admin: admin.suspend_federation(self.name), b"/phase")
        self.resume_federation(client_id)

    def delete_and_restore(self, client_id):
        if self.generator.random() < 0.5:
            self.run_command(self.production, self.delete_federation, b"DELETE")
        else:
            self.delete_without_log(self.production)
        self.production_deletion_time_s = time.time()
        self.restore_backup()
        with self.open_admin(self.production) as admin, pytest.raises(ConflictError, match="--undelete"):
            admin.resume_federation(self.name, confirm=self.name, trust_credentials=True)
        self.resume_federation(client_id)

    def replace_cluster(self, client_id):
        """The lost cluster logs nothing more, and is used again only once it is empty."""
        lost, index = self.production, self.generator.randrange(len(self.spares))
        self.production, self.spares[index] = self.spares[index], lost
        self.delete_without_log(lost)
        self.production_deletion_time_s = time.time()
        self.restore_in_place(client_id)

    def delete_without_log(self, cluster):
        history_id = cluster.admin.get_phase(self.name).history_id
        path = f"/v1/federations/{self.name}?confirm={self.name}&history_id={history_id}&is_logged=1"
        assert RawClient(cluster, cluster.admin_token).send("DELETE", path).status == 204
        self.deletion_times_s[self.cluster_ids[cluster.endpoints[0]]] = time.time()

    def restore_backup(self):
        path, uploads = self.generator.choice(self.backups)
        self.uploads = set(uploads)
        self.run_command(
            self.production, lambda admin: transfer.restore_federation(admin, path, replaces=True)
        )

    def resume_federation(self, client_id):
        """The operator accepts a named branch only if it was real, and never repeats a change by hand."""
        if self.generator.random() < 0.3 and self.production.admin.find_client(self.name, client_id):
            self.generator.choice([self.rotate_client, self.revoke_client, self.erase_client])(client_id)
        if self.generator.random() < 0.5 and self.registers_logs:
            self.try_resume_without_overrides()

        def resume_with_all_logs(admin):
            status = admin.get_phase(self.name)
            if status.phase == "suspended":
                for each in filter(lambda each: each.exists(), self.log_paths):
                    admin.changes.add_log(self.name, read_change_log(each, self.name, status.origin_id))
                causes = admin.find_missing_changes(self.name).unknown_causes
                # A cluster from which the federation has moved asks about that move's destination.
                expected_pattern = "rehearsal|has moved since" if status.hand_over else "rehearsal"
                assert all(re.search(expected_pattern, cause) for cause in causes), causes
                for branch_id in self.real_branch_ids & set(re.findall(r"branch (\S+)'", " ".join(causes))):
                    admin.changes.accept_branch(self.name, branch_id)
            self.run_resume(admin, trust_credentials=True)

        self.run_command(self.production, resume_with_all_logs)
        self.register_logs()

    def try_resume_without_overrides(self):
        """The other log is out of reach. The command may refuse, but if it succeeds the model must hold."""
        path, other_path = self.generator.sample(self.log_paths, 2)
        hidden_path = other_path.rename(self.directory / "hidden")
        with self.open_admin(self.production, path=path) as admin, suppress(ConflictError):
            self.run_resume(admin)
        hidden_path.rename(other_path)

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


def read_uploads(path):
    """Return those whose bytes a backup has."""
    return {
        (upload.receipt.client_id, upload.receipt.sequence)
        for frame in read_backup(path)
        if isinstance(frame, UploadBatch)
        for upload in frame.uploads
        if frame.payloads.get(upload.upload_id)
    }


ACTIONS = {
    Operator.enroll_client: 1,
    Operator.move_federation: 2,
    Operator.suspend_federation: 1,
    Operator.delete_and_restore: 1,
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


@pytest.mark.parametrize("registers_logs", [True, False])
@pytest.mark.parametrize("seed", range(int(os.environ.get("FEDKIN_SEED_COUNT", "6"))))
def test_revoked_stays_revoked_and_only_erased_uploads_are_gone(
    seed, registers_logs, first, second, replacement, name, tmp_path, monkeypatch
):
    generator = random.Random(seed)
    operator = Operator([first, second, replacement], name, tmp_path, generator, monkeypatch, registers_logs)
    operator.check_production()
    for action in generator.choices(list(ACTIONS), list(ACTIONS.values()), k=STEP_COUNT):
        client_id = generator.choice(list(operator.clients))
        print(action.__name__, client_id)
        action(operator, client_id)
        operator.check_production()
