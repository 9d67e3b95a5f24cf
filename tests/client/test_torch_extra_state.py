"""An object from `get_extra_state()` survives a restart once it has changed, or the restart is refused."""

import gc
import threading

import pytest

from fedkin import ConfigurationError
from tests.client.torch_modules import StateLayer, create_checkpoint, nn, restart, torch

# isort: split
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

from fedkin.client.pytorch import TorchAdapter, export_parameters


class Calibration:
    def __init__(self, threshold):
        self.threshold, self.owner = threshold, self


def create_module(state=None):
    return nn.Sequential(nn.Linear(4, 1), StateLayer(state))


@pytest.fixture
def federation(single_node, create_federation):
    return create_federation(single_node, export_parameters(create_module()))


def sync_state(federation, state, initial_state=None):
    adapter = TorchAdapter(federation.create_client(), module := create_module(initial_state))
    module[1].state = state
    adapter.sync()
    return adapter, module


def test_extra_state_of_a_module_survives_a_restart(single_node, create_federation):
    class Layer(torch.nn.Linear):
        threshold = 0.0

        def get_extra_state(self):
            return {"threshold": torch.tensor(self.threshold)}

        def set_extra_state(self, state):
            self.threshold = state["threshold"].item()

    client = create_federation(single_node, export_parameters(Layer(4, 1))).create_client()
    adapter = TorchAdapter(client, module := Layer(4, 1))
    module.threshold = 0.5
    adapter.sync()
    TorchAdapter(client, restarted := Layer(4, 1))
    assert restarted.threshold == 0.5


@pytest.mark.parametrize("wrap_layer", [lambda layer: layer, checkpoint_wrapper, torch.compile])
def test_state_survives_a_run_that_does_not_change_it(federation, wrap_layer):
    sync_state(federation, {"products": {"milk", "tea"}, "step": 3})
    module = create_module()
    module[1] = wrap_layer(module[1])
    TorchAdapter(federation.create_client(), module).sync()
    assert restart(federation, create_module())[1].state == {"products": {"milk", "tea"}, "step": 3}


@pytest.mark.parametrize(
    "create_state", [lambda value: {"value": value}, Calibration, lambda value: [value, threading.Lock()]]
)
def test_constant_state_is_that_of_the_program(federation, create_state):
    for value in (1, 2, 2, 3):
        adapter = TorchAdapter(
            federation.create_client(),
            module := create_module(state := create_state(value)),
            keep_unsaved_tensors=True,
        )
        assert module[1].state is state
        adapter.sync()
        module.state_dict()


def test_checkpoint_is_kept_only_until_the_next_sync(federation):
    def load_checkpoint():
        (resumed := create_module()).load_state_dict(checkpoint)
        return resumed

    adapter, module = sync_state(federation, [1])
    module[1].state = [2, torch.ones(2)]
    checkpoint = create_checkpoint(module)
    assert restart(federation, load_checkpoint())[1].state[0] == 2
    module[1].state = [3]
    adapter.sync()
    assert restart(federation, load_checkpoint())[1].state == [3]


@pytest.mark.parametrize("keep_module", [None, True])
def test_state_from_a_checkpoint_is_no_constant(federation, keep_module):
    if not keep_module:
        (module := restart(federation, create_module()))[1].state = [5]
        create_checkpoint(module)
    TorchAdapter(federation.create_client(), create_module([5]), keep_module=keep_module).sync()
    assert restart(federation, create_module(), keep_module=False)[1].state == [5]


def test_state_of_unknown_age_is_refused_until_keep_module_decides(federation):
    sync_state(federation, [1])
    with pytest.raises(ConfigurationError, match=r"1\._extra_state.*keep_module=True.*keep_module=False"):
        restart(federation, create_module([2]))
    assert restart(federation, create_module([2]), keep_module=True)[1].state == [2]
    assert restart(federation, create_module([2]), keep_module=False)[1].state == [1]


@pytest.mark.parametrize("create_state", [Calibration, lambda value: [value, threading.Lock()]])
def test_changed_state_that_cannot_be_loaded_safely_is_refused(federation, create_state):
    sync_state(federation, create_state(1), create_state(0))
    with pytest.raises(ConfigurationError, match=r"'1\._extra_state' has changed.*keep_unsaved_tensors=True"):
        restart(federation, create_module(create_state(0)))
    state = create_state(0)
    assert restart(federation, create_module(state), keep_unsaved_tensors=True)[1].state is state


def test_state_of_an_allowed_type_or_with_the_saved_value_needs_no_argument(federation):
    sync_state(federation, Calibration(1))
    assert restart(federation, create_module(Calibration(1)))[1].state.threshold == 1
    with torch.serialization.safe_globals([Calibration]):
        assert restart(federation, create_module())[1].state.threshold == 1


def test_saved_state_that_the_module_lacks_is_refused(federation):
    sync_state(federation, [1])
    with pytest.raises(ConfigurationError, match=r"'1\._extra_state' is saved, but missing in the module"):
        restart(federation, create_module()[:1])


def test_saved_state_that_the_layer_rejects_is_refused(federation):
    sync_state(federation, [1])
    (module := create_module())[1].set_extra_state = lambda state: state and state["value"]
    with pytest.raises(ConfigurationError, match=r"does not accept the saved '1\._extra_state'"):
        restart(federation, module)
    assert restart(federation, module, keep_unsaved_tensors=True)[1].state is None


def test_state_that_its_layer_refills_in_place_survives_a_sync_and_a_restart(federation):
    class VocabularyLayer(StateLayer):
        def set_extra_state(self, state):
            self.state.clear()
            self.state.update(state)

    module, restarted = (nn.Sequential(nn.Linear(4, 1), VocabularyLayer({})) for _ in range(2))
    adapter = TorchAdapter(federation.create_client(), module)
    module[1].state["milk"] = 3
    adapter.sync()
    assert module[1].state == restart(federation, restarted)[1].state == {"milk": 3}


def test_state_that_training_turns_into_a_tensor_survives_restarts(federation):
    sync_state(federation, torch.ones(2))
    for _ in range(2):
        adapter = TorchAdapter(federation.create_client(), module := create_module())
        assert module[1].state.tolist() == [1, 1]
        adapter.sync()


@pytest.mark.parametrize("has_synced", [False, True])
def test_checkpoint_of_a_state_that_has_become_a_tensor_is_kept(federation, has_synced):
    if has_synced:
        sync_state(federation, torch.ones(2))
    (module := restart(federation, create_module()))[1].state = torch.zeros(2)
    create_checkpoint(module)
    TorchAdapter(federation.create_client(), create_module(torch.zeros(2))).sync()
    assert restart(federation, create_module())[1].state.tolist() == [0, 0]


@pytest.mark.parametrize("read_bias", [torch.Tensor.detach, torch.Tensor.tolist], ids=["view", "copy"])
def test_parameter_that_is_also_in_the_state_gets_the_blend(single_node, create_federation, read_bias):
    class Layer(nn.Linear):
        def get_extra_state(self):
            return {"bias": read_bias(self.bias)}

        def set_extra_state(self, state):
            self.bias.data.copy_(torch.as_tensor(state["bias"]))

    torch.manual_seed(0)
    federation = create_federation(single_node, export_parameters(Layer(64, 4)))
    change = torch.randn(4, 64)
    for client_id in "baba":
        adapter = TorchAdapter(federation.create_client(client_id), module := Layer(64, 4), keep_module=False)
        module.weight.data += 0.01 * change + 0.001 * torch.randn(4, 64)
        module.bias.data += 0.001 * torch.randn(4)
        model = adapter.sync()
    assert len(model.lineage) == 2
    assert module.bias.tolist() == model.parameters["bias"].tolist()


def test_state_that_a_load_hook_derives_follows_the_loaded_parameters(federation):
    def update_scale(module, incompatible_keys=None):
        module[1].state = {"scale": module[0].weight.abs().max().item()}

    (module := create_module()).register_load_state_dict_post_hook(update_scale)
    with pytest.raises(ConfigurationError, match=r"update_scale.*after_load"):
        TorchAdapter(federation.create_client(), module)
    adapter = TorchAdapter(federation.create_client(), module, after_load=update_scale)
    module[0].weight.data.fill_(3)
    adapter.sync()
    assert module[1].state == {"scale": 3}


@pytest.mark.parametrize("uses_hook", [False, True], ids=["method", "pre-hook"])
@pytest.mark.parametrize("clears_in_place", [False, True], ids=["assignment", "in place"])
def test_sync_keeps_an_extra_state_that_a_load_clears_first(federation, uses_hook, clears_in_place):
    class Layer(StateLayer):
        def __init__(self):
            super().__init__({})
            if uses_hook:
                self.register_load_state_dict_pre_hook(Layer.clear_state)

        def clear_state(self, *arguments):
            if clears_in_place:
                self.state.clear()
            else:
                self.state = {}

        def set_extra_state(self, state):
            self.state.update(state)

        def _load_from_state_dict(self, *arguments):
            if not uses_hook:
                self.clear_state()
            super()._load_from_state_dict(*arguments)

    module, restarted = (nn.Sequential(nn.Linear(4, 1), Layer()) for _ in range(2))
    adapter = TorchAdapter(federation.create_client(), module, keep_module=False, after_load=id)
    module[1].state["milk"] = 0
    adapter.sync()
    restart(federation, restarted, keep_module=False, after_load=id)
    assert module[1].state == restarted[1].state == {"milk": 0}


@pytest.mark.parametrize(
    "create_member", [threading.Lock, lambda: 2 * torch.ones(1, requires_grad=True)], ids=["lock", "non-leaf"]
)
def test_sync_keeps_a_refilled_state_that_deepcopy_rejects(federation, create_member):
    class Layer(StateLayer):
        def set_extra_state(self, state):
            self.state.threshold.clear()
            self.state.threshold.update(state.threshold)

    expected = {"milk": 3, "member": create_member()}
    module = nn.Sequential(nn.Linear(4, 1), Layer(Calibration({})))
    adapter = TorchAdapter(federation.create_client(), module)
    module[1].state.threshold.update(expected)
    adapter.sync()
    assert module[1].state.threshold == expected


def test_sync_closes_no_file_of_an_extra_state(federation, tmp_path):
    class FileOwner:
        def __init__(self, file):
            self.file = file

        def __del__(self):
            self.file.close()

    with (tmp_path / "log").open("w") as file:
        _, module = sync_state(federation, FileOwner(file))
        gc.collect()
        assert not module[1].state.file.closed


class AttributeDict(dict):
    __getattr__ = dict.get


class CopyableDict(dict):
    def __deepcopy__(self, memo):
        return type(self)(self)


class StrictAttributeDict(CopyableDict):
    __getattr__ = dict.__getitem__


class UnpicklableDict(CopyableDict):
    def __reduce_ex__(self, protocol):
        raise TypeError("cannot pickle UnpicklableDict")


class FinalizedDict(dict):
    def __del__(self):
        pass


class UncopyableDict(dict):
    def __deepcopy__(self, memo):
        raise TypeError("cannot copy UncopyableDict")


class DictRefillingLayer(StateLayer):
    def set_extra_state(self, state):
        self.state.clear()
        self.state.update(state)


@pytest.mark.parametrize(
    "state_type", [AttributeDict, StrictAttributeDict, UnpicklableDict, FinalizedDict, UncopyableDict]
)
def test_sync_keeps_a_refilled_state_without_a_safe_copy(federation, state_type):
    module = nn.Sequential(nn.Linear(4, 1), DictRefillingLayer(state_type()))
    adapter = TorchAdapter(federation.create_client(), module)
    module[1].state["milk"] = 3
    adapter.sync()
    assert module[1].state == {"milk": 3}
