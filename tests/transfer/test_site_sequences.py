"""Seeded losses of two sites that have one archive, two or none, with actions before each `resume`.

`FEDKIN_SEED_COUNT` runs more seeds.
"""

import math
import os
import random
import shutil
from contextlib import ExitStack, suppress

import numpy as np
import pytest

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.local_files import copy_local_files
from fedkin.client.credentials import Credentials, load_credentials
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.messages import Location
from fedkin.testing import LocalCluster
from tests.archive.clusters import get_phase, revoke_client, send_admin_request
from tests.archive.test_continuous_backup import wait_for_backup
from tests.http.raw_client import create_parameters
from tests.transfer import commands
from tests.transfer.operator_model import NAME, Operator

LOSS_COUNT = 3
HTTP_FIELDS = {
    "--take-over": {"takes_over": True},
    "--trust-credentials": {"trusts_credentials": True},
    "--keep-training": {"discards_training": False},
}


class SiteOperator(Operator):
    """It knows which statements each `resume` needs, and checks that exactly those are demanded."""

    def __init__(self, clusters, directory, generator, topology):
        self.topology, self.share, self.partitions, self.statements = topology, 1.0, {}, set()
        self.parameters, self.pending_actions = create_parameters(size=4), []
        super().__init__(clusters, directory, generator)

    def choose_interface(self):
        """Without an archive, only the commands' changes are promised."""
        return "cli" if self.topology == "none" else super().choose_interface()

    def revoke_with_another_admin_file(self, client_id):
        path = shutil.copy(self.production.admin_path, self.production.directory / "staff.toml")
        with AdminClient.from_file(path) as admin:
            admin.revoke_client(NAME, client_id)
        self.set_token(client_id, None)

    def revoke_by_http(self, client_id):
        """Only the resumption completes it. No deletion or second restore may discard it before."""
        assert revoke_client(self.production, client_id).status == (204 if self.topology == "none" else 202)
        self.set_token(client_id, None)

    def change_share(self, client_id=None):
        self.share += 1
        self.production.admin.update_settings(NAME, {"share": self.share})

    def change_partition(self, client_id):
        self.partitions[client_id] = f"region-{self.generator.randrange(1000)}"
        self.production.admin.set_partition(NAME, [client_id], self.partitions[client_id])

    def rotate_all_clients(self, client_id):
        output_directory = self.directory / "rotated"
        arguments = "client", "rotate", NAME, *self.clients, "--output-directory", output_directory
        commands.run_command(self.production, *arguments)
        for key in [key for key, each in self.clients.items() if each.token]:
            self.set_token(key, load_credentials(output_directory / f"{key}.toml").token)

    def restore_again(self, client_id):
        with suppress(ConflictError):
            transfer.restore_federation(self.production.admin, self.backups[-2][0], replaces=True)
            self.restore_latest_backup()

    def attempt_deletion(self, client_id):
        """If it succeeds, the copy had nothing to lose."""
        with suppress(ConflictError):
            self.production.admin.delete_federation(NAME, confirm=NAME)
            self.restore_latest_backup()

    def attempt_move(self, client_id):
        admin = self.production.admin
        change = admin.get_phase(NAME).create_change("moved", Location("other", ["http://127.0.0.1:1"], None))
        with pytest.raises(ConflictError):
            admin.change_phase(NAME, change)

    def attempt_first_model(self, client_id):
        with pytest.raises(ConflictError, match="suspended"):
            self.production.admin.enroll_clients(NAME, ["copy"], like=client_id)

    def attempt_activation(self, client_id):
        change = {"expected_generation": get_phase(self.production)["generation"], "phase": "active"}
        send_admin_request(self.production, "PUT", "/phase", change).assert_error(409, "conflict")

    def inspect_copy(self, client_id):
        """These commands save states beside the admin file, but none may save the copy as current."""
        commands.get_status(self.production)
        transfer.back_up_federation(self.production.admin, NAME, self.directory / "suspended.backup")
        commands.suspend_federation(self.production, NAME)

    def restore_latest_backup(self, from_archive=False):
        status, admin = self.production.admin.find_phase(NAME), self.production.admin
        if from_archive:
            transfer.restore_from_archive(admin, NAME, replaces=True)
        else:
            transfer.restore_federation(admin, self.backups[-1][0], replaces=True)
        self.statements.discard("--keep-training")
        self.statements.update(["--keep-training"] if status else [])

    def lose_site(self, client_id):
        """The other site may hold an outdated copy, and with two archives an outdated chain."""
        self.back_up_federation()
        if from_archive := self.topology == "one" and self.generator.random() < 0.5:
            wait_for_backup(self.production)
        erased_uploads = set(self.erased_uploads)
        self.generator.choice([self.change_credential, self.revoke_with_another_admin_file])(client_id)
        if self.topology != "two":
            self.change_share()
            self.change_partition(client_id)
        if self.topology != "two" and not from_archive:
            self.parameters[f"head-{len(self.parameters)}"] = np.zeros(2, np.float32)
            self.production.admin.extend_federation(NAME, self.parameters)
        self.kill_production()
        lost, self.production = self.production, self.spares[0]
        self.spares[0] = lost
        commands.restart_nodes(self.production)
        copy_local_files(lost.admin_path, self.production.admin_path)
        self.statements = {"--take-over"} | ({"--trust-credentials"} if self.topology != "one" else set())
        self.restore_latest_backup(from_archive)
        if self.topology == "two":
            self.repeat_change(client_id, is_erasure=self.erased_uploads != erased_uploads)
        for action in self.take_actions():
            print(action.__name__)
            action(self.generator.choice(list(self.clients)))
            self.check_no_token_works(self.production)
        self.repeat_extensions()
        self.resume_with_statements()

    def take_actions(self):
        """Each run makes every action between a `restore` and its `resume`."""
        actions = [
            self.enroll_client,
            self.rotate_client,
            self.revoke_client,
            self.erase_client,
            self.revoke_with_another_admin_file,
            self.revoke_by_http,
            self.change_share,
            self.change_partition,
            self.rotate_all_clients,
            self.restart_cluster,
            self.attempt_move,
            self.attempt_first_model,
            self.attempt_activation,
            self.inspect_copy,
        ]
        self.pending_actions = self.pending_actions or self.generator.sample(actions, len(actions))
        count = math.ceil(len(actions) / LOSS_COUNT)
        selected, self.pending_actions = self.pending_actions[:count], self.pending_actions[count:]
        for action in self.restore_again, self.attempt_deletion:
            selected.insert(self.generator.randint(0, len(selected)), action)
        return selected

    def repeat_extensions(self):
        if len(self.production.admin.get_federation(NAME).tensors) < len(self.parameters):
            assert "--accept-missing" in self.run_resumption(self.statements, exit_code=1)
            self.production.admin.extend_federation(NAME, self.parameters)

    def run_resumption(self, statements, exit_code=0):
        arguments = "federation", "resume", NAME, "--confirm", NAME, *sorted(statements)
        return commands.run_command(self.production, *arguments, exit_code=exit_code)

    def send_resumption(self, statements):
        body = {key: value for each in statements for key, value in HTTP_FIELDS[each].items()}
        body["expected_generation"] = get_phase(self.production)["generation"]
        return send_admin_request(self.production, "POST", "/take-over", body)

    def resume_with_statements(self):
        for statement in sorted(self.statements):
            assert statement in self.run_resumption(self.statements - {statement}, exit_code=1)
            self.send_resumption(self.statements - {statement}).assert_error(409, "conflict", statement)
        if self.topology != "none" and self.generator.random() < 0.5:
            assert self.send_resumption(self.statements).status == 200
        else:
            self.run_resumption(self.statements)

    def check_production(self):
        super().check_production()
        info, clients = self.production.admin.get_federation(NAME), self.production.admin.list_clients(NAME)
        assert (info.settings.share, len(info.tensors)) == (self.share, len(self.parameters))
        assert {each.client_id: each.partition for each in clients if each.partition} == self.partitions

    def repeat_change(self, client_id, is_erasure):
        admin = self.production.admin
        if is_erasure:
            admin.erase_client(NAME, client_id, confirm=client_id)
        elif token := self.clients[client_id].token:
            admin.register_credentials(
                NAME, [Credentials(admin.endpoints, NAME, client_id, token)], replace=True
            )
        else:
            admin.revoke_client(NAME, client_id)


@pytest.mark.parametrize("seed", range(int(os.environ.get("FEDKIN_SEED_COUNT", "1"))))
@pytest.mark.parametrize("topology", ["one", "two", "none"])
def test_no_loss_of_a_site_undoes_an_acknowledged_change(topology, seed, tmp_path):
    generator = random.Random(f"{topology}-{seed}")
    archives = {"one": [tmp_path / "a"] * 2, "two": [tmp_path / "a", tmp_path / "b"], "none": [None] * 2}
    with ExitStack() as resources:
        clusters = [
            resources.enter_context(LocalCluster(1, directory=tmp_path / f"site-{index}", archive=archive))
            for index, archive in enumerate(archives[topology])
        ]
        operator = SiteOperator(clusters, tmp_path, generator, topology)
        for _ in range(LOSS_COUNT):
            for action in operator.rotate_client, operator.upload_parameters, operator.lose_site:
                action(generator.choice(list(operator.clients)))
                operator.check_production()
