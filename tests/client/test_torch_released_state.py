"""State directories that the `TorchAdapter` of earlier releases has written."""

import shutil
from pathlib import Path

import pytest

from fedkin import Client, ConfigurationError
from fedkin.testing import LocalCluster
from tests.client.torch_modules import assert_state, torch

# isort: split
from fedkin.client.pytorch import TorchAdapter
from fedkin.client.pytorch.conversion import copy_to_arrays
from tests.compatibility.write_torch_fixture import create_module


@pytest.fixture
def released_state(release, tmp_path):
    """A client with the release's directory, whose federation has the same upload, and its module's state."""
    shutil.unpack_archive(Path(__file__).parents[1] / "compatibility" / f"{release}-torch.tar.xz", tmp_path)
    initial, upload, expected = torch.load(tmp_path / "expected.pt")
    with LocalCluster(1) as cluster:
        cluster.create_federation("example", copy_to_arrays(initial))
        (writer := cluster.create_client("example", "a")).sync(copy_to_arrays(upload))
        with Client(writer.credentials, tmp_path / "state") as client:
            yield client, dict(expected)


@pytest.mark.parametrize("release", ["0.3.0"])
def test_spectral_norm_vector_that_was_not_saved_is_reported(released_state):
    client, expected = released_state
    for keep_module in (None, False):
        with pytest.raises(ConfigurationError, match=r"'1\.param\S*_u' starts at random and is not saved"):
            TorchAdapter(client, create_module(1), keep_module=keep_module)
    TorchAdapter(client, module := create_module(0), keep_module=False, keep_unsaved_tensors=True).sync()
    TorchAdapter(client, restarted := create_module(1), keep_module=False)
    for each in (module, restarted):
        assert_state(each, expected)


@pytest.mark.parametrize("release", ["0.4.0"])
def test_state_is_restored_and_each_change_of_behavior_raises(released_state):
    client, expected = released_state
    (hooked := create_module(1)).register_load_state_dict_post_hook(lambda *arguments: None)
    with pytest.raises(ConfigurationError, match="after_load"):
        TorchAdapter(client, hooked, keep_module=False)
    for keep_module in (None, False):
        (changed := create_module(1)).class_weights[0] = 2
        with pytest.raises(ConfigurationError, match="'class_weights' was constant with other values"):
            TorchAdapter(client, changed, keep_module=keep_module)
        for seed in range(1, 9):
            TorchAdapter(client, module := create_module(seed), keep_module=keep_module)
            assert_state(module, expected)


@pytest.mark.parametrize("release", ["0.5.0", "0.5.1"])
def test_state_is_restored(released_state):
    client, expected = released_state
    for keep_module in (None, False):
        TorchAdapter(client, module := create_module(1), keep_module=keep_module)
        assert_state(module, expected)
