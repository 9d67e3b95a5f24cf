"""A restart after a restore of the federation, whose model is then older than the client's last sync."""

import pytest

from fedkin import ConfigurationError
from fedkin.client import transfer
from tests.client.torch_modules import (
    Network,
    assert_state,
    copy_state,
    create_checkpoint,
    federation,
    load_checkpoint,
    restart,
    torch,
    train_and_sync,
    train_module,
)

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters

__all__ = ["federation"]


def restore_first_of_three_syncs(federation, path):
    """Return the module, its state at the backup, and the checkpoint before each sync."""
    admin, checkpoints = federation.cluster.admin, []
    adapter = TorchAdapter(federation.create_client(), module := Network())
    for index in range(3):
        train_module(module)
        checkpoints.append(create_checkpoint(module))
        adapter.sync()
        if index == 0:
            transfer.back_up_federation(admin, federation.name, path)
            backup_state = copy_state(module)
    transfer.restore_federation(admin, path, replaces=True)
    admin.resume_federation(federation.name, confirm=federation.name, keep_training=True)
    return module, backup_state, checkpoints


@pytest.mark.parametrize("format_version", [2, 3])
def test_later_head_gets_the_restored_body_only_if_keep_module_decides(federation, tmp_path, format_version):
    module, backup_state, checkpoints = restore_first_of_three_syncs(federation, tmp_path / "backup")
    if format_version == 2:
        content = torch.load(path := federation.directory / "a" / "local-tensors.pt")
        del content["sequence"], content["extra_states"]
        torch.save(content | {"format_version": 2}, path)
    for restarted in (Network(), load_checkpoint(checkpoints[1])):
        with pytest.raises(ConfigurationError, match=r"head\.bias.*upload 3.*upload 1.*keep_module=False"):
            restart(federation, restarted)
    adapter = TorchAdapter(federation.create_client(), restarted := Network(), keep_module=False)
    assert_state(restarted.head, copy_state(module.head))
    assert torch.equal(restarted.body[0].weight, backup_state["body.0.weight"])
    adapter.sync()
    assert_state(restart(federation), copy_state(restarted))


def test_checkpoints_around_the_last_sync_are_kept_with_their_head(federation, tmp_path):
    module, _, checkpoints = restore_first_of_three_syncs(federation, tmp_path / "backup")
    train_module(module)
    for checkpoint in (checkpoints[2], create_checkpoint(module)):
        assert_state(restart(federation, load_checkpoint(checkpoint)), dict(checkpoint))


def test_only_checkpoints_that_are_newer_than_the_backup_are_kept(single_node, create_federation, tmp_path):
    federation = create_federation(single_node, export_parameters(Network()))
    _, backup_state, checkpoints = restore_first_of_three_syncs(federation, tmp_path / "backup")
    for checkpoint in checkpoints[1:]:
        assert torch.equal(
            restart(federation, load_checkpoint(checkpoint)).head.bias, checkpoint["head.bias"]
        )
    for restarted in (Network(), load_checkpoint(checkpoints[0])):
        assert torch.equal(restart(federation, restarted).head.bias, backup_state["head.bias"])


def test_restore_that_loses_no_upload_needs_no_argument(federation, tmp_path):
    train_and_sync(federation.create_client(), module := Network())
    admin = federation.cluster.admin
    transfer.back_up_federation(admin, federation.name, tmp_path / "backup")
    transfer.restore_federation(admin, tmp_path / "backup", replaces=True)
    admin.resume_federation(federation.name, confirm=federation.name, keep_training=True)
    assert_state(restart(federation), copy_state(module))


def test_keep_module_false_replaces_the_checkpoint_of_a_lost_sync(federation, tmp_path):
    module, backup_state, _ = restore_first_of_three_syncs(federation, tmp_path / "backup")
    restarted = restart(federation, load_checkpoint(create_checkpoint(module)), keep_module=False)
    assert torch.equal(restarted.body[0].weight, backup_state["body.0.weight"])
    train_module(restarted)
    with pytest.raises(ConfigurationError, match="newer than the last sync"):
        restart(federation, load_checkpoint(create_checkpoint(restarted)), keep_module=False)
