"""Seeded losses of two sites that have one archive, two or none, with actions before each `resume`.

`FEDKIN_SEED_COUNT` runs more seeds.
"""

import os
import random
import shutil
from contextlib import ExitStack, suppress

import pytest

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.local_files import copy_local_files
from fedkin.client.credentials import Credentials, load_credentials
from fedkin.protocol.errors import ConflictError
from fedkin.testing import LocalCluster
from tests.archive.clusters import get_phase, send_admin_request
from tests.transfer import commands
from tests.transfer.operator_model import NAME, Operator

LOSS_COUNT = 3


class SiteOperator(Operator):
    """Unlike its base, it passes `--trust-credentials`, but only after a refusal has asked for it."""

    def __init__(self, clusters, directory, generator, topology):
        self.topology, self.share = topology, 1.0
        super().__init__(clusters, directory, generator)

    def choose_interface(self):
        """Without an archive, only the commands' changes are promised."""
        return "cli" if self.topology == "none" else super().choose_interface()

    def revoke_with_another_admin_file(self, client_id):
        path = shutil.copy(self.production.admin_path, self.production.directory / "staff.toml")
        with AdminClient.from_file(path) as admin:
            admin.revoke_client(NAME, client_id)
        self.set_token(client_id, None)

    def change_share(self, client_id=None):
        self.share += 1
        self.production.admin.update_settings(NAME, {"share": self.share})

    def rotate_all_clients(self, client_id):
        output_directory = self.directory / "rotated"
        arguments = "client", "rotate", NAME, *self.clients, "--output-directory", output_directory
        commands.run_command(self.production, *arguments)
        for key in [key for key, each in self.clients.items() if each.token]:
            self.set_token(key, load_credentials(output_directory / f"{key}.toml").token)

    def restore_again(self, client_id):
        with suppress(ConflictError):
            transfer.restore_federation(self.production.admin, self.backups[-2][0], replaces=True)
            transfer.restore_federation(self.production.admin, self.backups[-1][0], replaces=True)

    def attempt_deletion(self, client_id):
        """If it succeeds, the copy had nothing to lose."""
        with suppress(ConflictError):
            self.production.admin.delete_federation(NAME, confirm=NAME)
            transfer.restore_federation(self.production.admin, self.backups[-1][0])

    def attempt_plain_http_resumption(self, client_id):
        body = {"expected_generation": get_phase(self.production)["generation"]}
        send_admin_request(self.production, "POST", "/take-over", body).assert_error(409, "conflict")

    def lose_site(self, client_id):
        """The other site may hold an outdated copy, and with two archives an outdated chain."""
        self.back_up_federation()
        erased_uploads = set(self.erased_uploads)
        self.generator.choice([self.change_credential, self.revoke_with_another_admin_file])(client_id)
        if self.topology != "two":
            self.change_share()
        self.kill_production()
        lost, self.production = self.production, self.spares[0]
        self.spares[0] = lost
        commands.restart_nodes(self.production)
        copy_local_files(lost.admin_path, self.production.admin_path)
        transfer.restore_federation(self.production.admin, self.backups[-1][0], replaces=True)
        missing = self.production.admin.find_missing_changes(NAME)
        assert bool(missing.unknown_cause) == (self.topology != "one")
        if self.topology == "two":
            self.repeat_change(client_id, is_erasure=self.erased_uploads != erased_uploads)

        actions = [
            self.change_credential,
            self.change_share,
            self.rotate_all_clients,
            self.restore_again,
            self.attempt_deletion,
            self.attempt_plain_http_resumption,
        ]
        for action in self.generator.sample(actions, 4):
            print(action.__name__)
            action(self.generator.choice(list(self.clients)))
            self.check_no_token_works(self.production)
        self.production.admin.resume_federation(
            NAME,
            confirm=NAME,
            take_over=True,
            keep_training=True,
            trust_credentials=bool(missing.unknown_cause),
            confirmed_erasure_ids=None,
        )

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
            assert operator.production.admin.get_federation(NAME).settings.share == operator.share
