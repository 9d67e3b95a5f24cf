"""An operator's actions on real clusters that share an archive, with a model of what must hold after each.

The operator never passes `--trust-credentials` or a needless statement, and never repeats a completed change.
Any command may be interrupted and repeated, and any request may arrive again later.
"""

import json
import shutil
from contextlib import suppress
from dataclasses import dataclass

from fedkin.client import transfer
from fedkin.client.credentials import load_credentials
from fedkin.client.transfer.backup_file import read_backup
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.names import hash_token
from fedkin.protocol.transfer import UploadBatch
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.transfer import commands
from tests.transfer.interruptions import InterruptingAdmin, Interruption, StallingAdmin, interrupt_after

BODY = create_body(1.0, size=4)
NAME = "chain"


@dataclass
class ExpectedClient:
    token: str | None = None
    sequence: int = 0
    """Of the last upload, which a restore may have lost."""
    version: int = 0
    was_erased: bool = False


class Operator:
    def __init__(self, clusters, directory, generator):
        self.production, *self.spares = clusters
        self.directory, self.generator = directory, generator
        self.clients, self.old_tokens, self.late_attempts = {}, [], []
        self.uploads, self.erased_uploads, self.backups, self.snapshots = set(), set(), [], []
        """An upload is (client_id, sequence). A backup is its path and its uploads."""
        self.production.create_federation(NAME, create_parameters(size=4))
        for client_id in "abc":
            self.enroll_client()
            self.upload_parameters(client_id)
        self.back_up_federation()
        self.take_snapshot()

    def run_interrupted(self, cluster, command, trigger=b"no request"):
        """Perhaps interrupt it first. Keep the request that contains `trigger` for a late delivery."""
        if self.generator.random() < 0.5:
            interruptions = interrupt_after(self.generator.randint(1, 9))
            with InterruptingAdmin(cluster, interruptions) as admin, suppress(Interruption):
                return command(admin)
        with StallingAdmin(cluster, trigger) as admin:
            result = command(admin)
        if admin.stalled_request and cluster is self.production:
            self.late_attempts.append((cluster, admin.stalled_request))
        return result

    def choose_interface(self):
        """A plain HTTP caller gets no 204 from a copy that has not taken the federation over."""
        is_active = self.production.admin.get_phase(NAME).phase == "active"
        return self.generator.choice(["library", "cli", "http" if is_active else "cli"])

    def send_until_complete(self, method, path, body=b""):
        caller = RawClient(self.production, self.production.admin_token, f"/v1/federations/{NAME}")

        def send_request():
            response = caller.send(method, path, body)
            assert response.status in (200, 202, 204, 503, 504), response.body
            return response.status in (200, 204)

        wait_until(send_request, "the change is complete")

    def open_client(self, client_id, token, cluster=None):
        return RawClient(cluster or self.production, token, f"/v1/federations/{NAME}/clients/{client_id}")

    def set_token(self, client_id, token):
        if old_token := self.clients.setdefault(client_id, ExpectedClient()).token:
            self.old_tokens.append((client_id, old_token))
        self.clients[client_id].token = token

    def issue_token(self, client_id, command):
        credentials, replaces = (
            self.production.admin.generate_credentials(NAME, client_id),
            command == "rotate",
        )
        match self.choose_interface():
            case "library":
                self.run_interrupted(
                    self.production,
                    lambda admin: admin.register_credentials(NAME, [credentials], replace=replaces),
                    b"/credentials",
                )
            case "cli":
                commands.run_command(
                    self.production, "client", command, NAME, client_id, "--output-directory", self.directory
                )
                credentials = load_credentials(self.directory / f"{client_id}.toml")
            case "http":
                body = {"token_hashes": {client_id: hash_token(credentials.token)}, "replace": replaces}
                self.send_until_complete("POST", "/credentials", json.dumps(body).encode())
        self.set_token(client_id, credentials.token)

    def enroll_client(self, client_id=None):
        self.issue_token(chr(ord("a") + len(self.clients)), "enroll")

    def rotate_client(self, client_id):
        self.issue_token(client_id, "rotate")

    def revoke_client(self, client_id):
        match self.choose_interface():
            case "library":
                self.run_interrupted(
                    self.production, lambda admin: admin.revoke_client(NAME, client_id), b"DELETE"
                )
            case "cli":
                commands.run_command(self.production, "client", "revoke", NAME, client_id)
            case "http":
                self.send_until_complete("DELETE", f"/clients/{client_id}/credential")
        self.set_token(client_id, None)

    def erase_client(self, client_id):
        match self.choose_interface():
            case "library":
                self.run_interrupted(
                    self.production,
                    lambda admin: admin.erase_client(NAME, client_id, confirm=client_id),
                    b"DELETE",
                )
            case "cli":
                commands.run_command(
                    self.production, "client", "erase", NAME, client_id, "--confirm", client_id
                )
            case "http":
                history_id = self.production.admin.get_phase(NAME).history_id
                generation = self.production.admin.find_client(NAME, client_id).credential_generation
                query = f"confirm={client_id}&history_id={history_id}&generation={generation}"
                self.send_until_complete("DELETE", f"/clients/{client_id}/data?{query}")
        self.set_token(client_id, None)
        self.clients[client_id].was_erased = True
        self.erased_uploads |= {(client_id, each + 1) for each in range(self.clients[client_id].sequence)}

    def change_credential(self, client_id):
        self.generator.choice([self.rotate_client, self.revoke_client, self.erase_client])(client_id)

    def upload_parameters(self, client_id):
        if (client := self.clients[client_id]).token:
            client.sequence += 1
            path = f"/uploads/{client.sequence}?return=model"

            def send_upload():
                sender = self.open_client(client_id, client.token)
                if client.was_erased and sender.send("GET", "/model").status != 200:
                    return None
                response = sender.send("PUT", path, BODY)
                assert response.status in (200, 429, 503, 504), response.body
                return response.status == 200 and response

            version = int(wait_until(send_upload, "the upload has a model").headers["fedkin-version"])
            assert version > client.version
            client.version = version
            self.uploads.add((client_id, client.sequence))

    def deliver_late_attempts(self, client_id):
        for cluster, request in self.late_attempts:
            if cluster is self.production:
                with StallingAdmin(cluster, b"") as admin, suppress(ConflictError):
                    admin.stalled_request = request
                    admin.repeat_request()

    def back_up_federation(self, client_id=None):
        """Each backup replaces the previous one. The operator restores copies."""
        path = self.directory / "scheduled"
        self.run_interrupted(self.production, lambda admin: transfer.back_up_federation(admin, NAME, path))
        copy_path = shutil.copy(path, self.directory / f"{len(self.backups)}.backup")
        self.backups.append((copy_path, set(self.uploads)))
        saved_uploads = set().union(*(uploads for _, uploads in self.backups)) - self.erased_uploads
        assert saved_uploads <= set().union(*map(read_uploads, self.directory.glob("scheduled*")))

    def take_snapshot(self, client_id=None):
        path = self.directory / f"snapshot-{len(self.snapshots)}"
        commands.take_snapshot(self.production, path)
        self.snapshots.append((self.production, path, set(self.uploads)))

    def revert_disks(self, client_id):
        """Roll all file systems back, or start from copies. No token may work before the resumption."""
        if not any(cluster is self.production for cluster, _, _ in self.snapshots):
            self.take_snapshot()
            self.change_credential(client_id)
        _, path, uploads = self.generator.choice(
            [each for each in self.snapshots if each[0] is self.production]
        )
        self.generator.choice([commands.roll_back_cluster, commands.start_from_copies])(self.production, path)
        self.uploads = set(uploads)
        self.check_no_token_works(self.production)
        self.resume_federation(client_id, take_over=True)

    def restart_cluster(self, client_id):
        commands.restart_nodes(self.production)

    def move_federation(self, client_id):
        """An interrupted move is cancelled or repeated. Never do both clusters serve."""
        source, index = self.production, self.generator.randrange(len(self.spares))
        destination = self.spares[index]
        if (status := destination.admin.find_phase(NAME)) and status.history_id:
            self.run_interrupted(destination, lambda admin: admin.delete_federation(NAME, confirm=NAME))

        def interrupt_transfer(command, *arguments, max_request_count):
            trigger = interrupt_after(self.generator.randint(1, max_request_count))
            with (
                InterruptingAdmin(source, trigger) as sender,
                InterruptingAdmin(destination, trigger) as receiver,
                suppress(Interruption),
            ):
                command(sender, receiver, NAME, *arguments)
            statuses = filter(None, (each.admin.find_phase(NAME) for each in (source, destination)))
            assert sum(status.phase in ("active", "paused") for status in statuses) <= 1

        interrupt_transfer(transfer.move_federation, destination.endpoints, None, max_request_count=24)
        status = destination.admin.find_phase(NAME)
        if not (status and status.phase == "active") and self.generator.random() < 0.4:
            interrupt_transfer(transfer.cancel_move, max_request_count=8)
            transfer.cancel_move(source.admin, destination.admin, NAME)
            return
        commands.run_command(source, "federation", "move", NAME, "--to", destination.admin_path)
        assert source.admin.get_phase(NAME).phase == "moved"
        self.production, self.spares[index] = destination, source

    def rehearse_restore(self, client_id):
        cluster, (path, _) = self.generator.choice(self.spares), self.generator.choice(self.backups)
        transfer.restore_federation(cluster.admin, path, replaces=True)
        if self.generator.random() < 0.3:
            assert "still serves it" in commands.resume_federation(cluster, NAME, exit_code=1)
        commands.resume_federation(cluster, NAME, "--rehearsal")
        cluster.admin.erase_client(NAME, client_id, confirm=client_id)
        if self.generator.random() < 0.5:
            cluster.admin.rotate_client(NAME, client_id)
        if self.generator.random() < 0.3:
            cluster.admin.delete_federation(NAME, confirm=NAME)

    def restore_in_place(self, client_id, **options):
        status = self.production.admin.find_phase(NAME)
        self.restore_backup()
        self.resume_federation(client_id, keep_training=bool(status and status.history_id), **options)

    def suspend_federation(self, client_id):
        self.run_interrupted(self.production, lambda admin: admin.suspend_federation(NAME), b"/phase")
        self.resume_federation(client_id)

    def delete_and_restore(self, client_id):
        if self.generator.random() < 0.5:
            self.run_interrupted(
                self.production, lambda admin: admin.delete_federation(NAME, confirm=NAME), b"DELETE"
            )
        else:
            self.send_until_complete(
                "DELETE", f"?confirm={NAME}&history_id={self.production.admin.get_phase(NAME).history_id}"
            )
        self.restore_backup()
        assert "--undelete" in commands.resume_federation(self.production, NAME, exit_code=1)
        self.resume_federation(client_id, undelete=True)

    def lose_cluster(self, client_id):
        """The loss follows the acknowledgement of a change at once."""
        self.change_credential(client_id)
        self.kill_production()
        self.replace_production(client_id)

    def kill_production(self):
        for index in range(self.production.node_count):
            self.production.kill_node(index)

    def replace_production(self, client_id):
        """The killed cluster returns with its disks after the take-over, and must not serve."""
        lost, index = self.production, self.generator.randrange(len(self.spares))
        self.production, self.spares[index] = self.spares[index], lost
        self.restore_in_place(client_id, take_over=True)
        commands.restart_nodes(lost)
        self.check_no_token_works(lost)

    def interrupt_archive(self, client_id):
        """A revocation in the outage is not acknowledged, so the loss of the cluster may undo it."""
        is_lost, token = self.generator.random() < 0.3, self.clients[client_id].token
        with commands.unmount_archive(self.production):
            self.upload_parameters(client_id)
            if self.generator.random() < 0.5:
                commands.run_command(self.production, "client", "revoke", NAME, client_id, exit_code=1)
            else:
                assert (
                    self.open_client(client_id, self.production.admin_token)
                    .send("DELETE", "/credential")
                    .status
                    == 202
                )
            assert self.open_client(client_id, token or "none").send("GET").status == 401
            if is_lost:
                self.kill_production()
        if is_lost:
            self.replace_production(client_id)
        else:
            self.production.admin.wait_for_changes(NAME)
            self.set_token(client_id, None)

    def restore_backup(self):
        path, uploads = self.generator.choice(self.backups)
        self.uploads = set(uploads)
        self.run_interrupted(
            self.production, lambda admin: transfer.restore_federation(admin, path, replaces=True)
        )

    def resume_federation(self, client_id, **options):
        if self.generator.random() < 0.3 and self.production.admin.find_client(NAME, client_id):
            self.change_credential(client_id)
        self.run_interrupted(
            self.production,
            lambda admin: admin.resume_federation(NAME, confirm=NAME, **options),
            b"POST",
        )

    def check_no_token_works(self, cluster):
        tokens = [(client_id, client.token) for client_id, client in self.clients.items() if client.token]
        for client_id, token in tokens + self.old_tokens:
            assert self.open_client(client_id, token, cluster).send("GET", "/model").status == 503

    def check_production(self):
        assert self.production.admin.get_phase(NAME).phase == "active"
        token_hashes = {each.client_id: each.token_hash for each in self.production.admin.list_clients(NAME)}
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
