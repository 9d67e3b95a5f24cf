"""`keep_module=True` loads nothing, `False` loads the whole last sync, and a sync runs no load code."""

import weakref

import pytest

from fedkin import ConfigurationError, KeyConflictError
from tests.client.torch_modules import (
    Network,
    StateLayer,
    assert_state,
    copy_state,
    create_checkpoint,
    create_module_with_constant,
    federation,
    load_checkpoint,
    nn,
    restart,
    torch,
    train_and_sync,
    train_module,
)

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters
from fedkin.client.pytorch.inference.replaced_values import MAX_FILE_COUNT

__all__ = ["federation"]


def test_argument_decides_unless_it_would_lose_a_newer_checkpoint(federation):
    adapter = train_and_sync(federation.create_client(), module := Network())
    older = create_checkpoint(module)
    train_module(module)
    adapter.sync()
    synced = copy_state(module)
    train_module(module)
    for checkpoint in (older, newer := create_checkpoint(module)):
        assert_state(restart(federation, load_checkpoint(checkpoint), keep_module=True), dict(checkpoint))
    assert_state(restart(federation, load_checkpoint(older), keep_module=False), synced)
    with pytest.raises(ConfigurationError, match="newer than the last sync"):
        restart(federation, restarted := load_checkpoint(newer), keep_module=False)
    assert_state(restarted, dict(newer))
    assert_state(restart(federation, keep_module=False), synced)


@pytest.mark.parametrize("keep_module", [True, False, None])
def test_buffer_that_was_fitted_before_the_adapter_survives_a_restart(federation, keep_module):
    """Its twin is a constant that the program has changed, so a restart without the argument raises."""
    module = create_module_with_constant("", [1.0, 2.0])
    TorchAdapter(federation.create_client(), module, keep_module=keep_module).sync()
    restarted = create_module_with_constant("", [0.0, 0.0])
    with pytest.raises(ConfigurationError, match=r"'product_bias' was constant.*persistent=False"):
        restart(federation, restarted)
    assert not restart(federation, restarted, keep_unsaved_tensors=True).product_bias.any()
    assert_state(restart(federation, restarted, keep_module=False), copy_state(module))


@pytest.mark.parametrize("is_trained", [True, False])
def test_extra_state_that_starts_at_random_is_restored(federation, is_trained):
    module, restarted = Network(), Network()
    module.extra, restarted.extra = StateLayer([0.13]), StateLayer([0.84])
    adapter = TorchAdapter(federation.create_client(), module, keep_module=False)
    module.extra.state[0] += is_trained
    adapter.sync()
    with pytest.raises(ConfigurationError, match="keep_module=False"):
        restart(federation, restarted)
    assert restart(federation, restarted, keep_module=False).extra.state == module.extra.state


def test_partly_random_module_that_has_created_the_federation_is_restored(single_node, create_federation):
    """Its twin is a checkpoint from `named_parameters()`, so a restart without the argument raises."""
    torch.manual_seed(0)
    module, restarted = (nn.Linear(16, 16, bias=False) for _ in range(2))
    for each in (module, restarted):
        each.weight.data = torch.eye(16) + 0.01 * torch.randn(16, 16)
    federation = create_federation(single_node, export_parameters(module))
    adapter = TorchAdapter(federation.create_client(), module, keep_module=False)
    module.weight.data += 0.1 * torch.randn(16, 16)
    adapter.sync()
    with pytest.raises(ConfigurationError, match="keep_module=False"):
        restart(federation, restarted)
    assert_state(restart(federation, restarted, keep_module=False), copy_state(module))


def test_small_checkpoint_from_named_parameters_is_kept_or_saved(single_node, create_federation):
    torch.manual_seed(0)
    module, restarted = nn.Linear(4, 1), nn.Linear(4, 1)
    federation = create_federation(single_node, export_parameters(module))
    train_and_sync(federation.create_client(), module)
    train_module(module)
    for name, values in (expected := copy_state(module)).items():
        restarted.get_parameter(name).data.copy_(values)  # PyTorch counts no write through `data`.
    restart(federation, restarted)
    (path,) = (federation.directory / "a").glob("replaced-*.pt")
    restarted.load_state_dict(torch.load(path))
    assert_state(restart(federation, restarted, keep_module=True), expected)


def test_first_and_newest_replaced_values_are_retained(federation):
    weights = []
    for _ in range(MAX_FILE_COUNT + 3):
        weights.append((module := Network()).body[0].weight.tolist())
        restart(federation, module)
    saved = [
        torch.load(path)["body.0.weight"].tolist() for path in federation.directory.glob("a/replaced-*.pt")
    ]
    assert sorted(saved) == sorted(weights[:1] + weights[1 - MAX_FILE_COUNT :])


@pytest.mark.parametrize("keep_module", [True, False])
def test_sync_runs_no_load_code(federation, keep_module):
    calls = []

    class Layer(StateLayer):
        def set_extra_state(self, state):
            calls.append("set_extra_state")

    (module := Network()).extra = Layer({})
    module.register_load_state_dict_pre_hook(lambda *arguments: calls.append("pre-hook"))
    module.register_load_state_dict_post_hook(lambda *arguments: calls.append("post-hook"))
    TorchAdapter(federation.create_client(), module, keep_module=keep_module, after_load=id).sync()
    assert calls == []


@pytest.mark.parametrize("exclude", [[], ["_extra_state", "offset"]], ids=["shared", "local"])
def test_tensors_that_state_dict_computes_are_restored(single_node, create_federation, exclude):
    class Layer(nn.Linear):
        scale = offset = 1.0

        def get_extra_state(self):
            return torch.tensor([self.scale])

        def set_extra_state(self, state):
            self.scale = state.item()

        def _save_to_state_dict(self, destination, *arguments):
            super()._save_to_state_dict(destination, *arguments)
            destination["offset"] = torch.tensor([self.offset])

        def _load_from_state_dict(self, state_dict, *arguments):
            self.offset = state_dict.pop("offset").item()
            super()._load_from_state_dict(state_dict, *arguments)

    federation = create_federation(single_node, export_parameters(Layer(4, 1), exclude=exclude))
    adapter = TorchAdapter(
        federation.create_client(), module := Layer(4, 1), keep_module=False, after_load=id
    )
    module.scale, module.offset = 2.0, 3.0
    adapter.sync()
    restarted = restart(federation, Layer(4, 1), keep_module=False, after_load=id)
    assert (restarted.scale, restarted.offset) == (2, 3)


def test_sync_with_a_key_is_applied_once(federation):
    adapter = TorchAdapter(federation.create_client(), module := Network(), keep_module=False)
    train_module(module)
    resumed = load_checkpoint(create_checkpoint(module))
    receipt = adapter.sync(key=1).receipt
    adapter = TorchAdapter(federation.create_client(), resumed, keep_module=True)
    assert adapter.sync(key=1).receipt == receipt
    train_module(resumed)
    with pytest.raises(KeyConflictError):
        adapter.sync(key=1)


@pytest.mark.parametrize("keep_module", [True, False])
def test_set_extra_state_that_a_sync_skips_is_reported(federation, keep_module):
    class Head(nn.Linear):
        def get_extra_state(self):
            return {}

        def set_extra_state(self, state):
            self.scale = self.weight.abs().max().item()

    (module := Network()).head = Head(6, 1)
    with pytest.raises(ConfigurationError, match=r"Head\.set_extra_state.*after_load"):
        restart(federation, module, keep_module=keep_module)


def test_newer_checkpoint_that_keep_module_false_replaces_is_reported(federation, caplog):
    """Release 0.4.0 kept it."""
    train_and_sync(federation.create_client(), module := Network())
    restart(federation, load_checkpoint(create_checkpoint(module)), keep_module=False)
    assert not caplog.text
    train_module(module)
    with pytest.raises(ConfigurationError, match="newer than the last sync"):
        restart(federation, load_checkpoint(checkpoint := create_checkpoint(module)), keep_module=False)
    path = federation.directory / "a" / "local-tensors.pt"
    torch.save(torch.load(path) | {"format_version": 3}, path)
    with pytest.raises(ConfigurationError, match=r"newer than the last sync.*keep_module=True"):
        restart(federation, restarted := load_checkpoint(checkpoint), keep_module=False)
    assert_state(restarted, dict(checkpoint))


@pytest.mark.parametrize("input_count", [1, 4])
def test_small_checkpoint_from_named_parameters_is_refused(input_count, single_node, create_federation):
    torch.manual_seed(0)
    module, restarted, new_module = (nn.Linear(input_count, 1) for _ in range(3))
    client = create_federation(single_node, export_parameters(module)).create_client(timeout_s=60)
    adapter = TorchAdapter(client, module)
    module.weight.data += 0.01 * torch.randn(1, input_count)
    synced = adapter.sync().parameters["weight"]
    module.weight.data += 0.03 * torch.randn(1, input_count)
    restarted.load_state_dict(dict(module.named_parameters()))
    with pytest.raises(ConfigurationError, match="keep_module=True"):
        TorchAdapter(client, restarted)
    assert torch.equal(restarted.weight, module.weight)
    TorchAdapter(client, new_module)
    assert new_module.weight.tolist() == synced.tolist()


@pytest.mark.parametrize("reference", ["closure", "weak reference", "attribute"])
def test_set_extra_state_that_derives_from_another_layer_is_refused(
    reference, single_node, create_federation
):
    linear = nn.Linear(4, 1)
    get_source = weakref.ref(linear) if reference == "weak reference" else lambda: linear

    class AttributeScale(nn.Module):
        def __init__(self):
            super().__init__()
            self.sources, self.value = [linear] * (reference == "attribute"), 0.0

        def get_extra_state(self):
            return {}

        def set_extra_state(self, state):
            self.value = self.sources[0].weight.max().item()

    class ClosureScale(AttributeScale):
        def set_extra_state(self, state):
            self.value = get_source().weight.max().item()

    module = nn.Sequential(linear, AttributeScale() if reference == "attribute" else ClosureScale())
    client = create_federation(single_node, export_parameters(module)).create_client(timeout_s=60)
    with pytest.raises(ConfigurationError, match=r"Scale\.set_extra_state.*after_load"):
        TorchAdapter(client, module, keep_module=True)


@pytest.mark.parametrize("keep_module", [True, None])
def test_only_a_checkpoint_that_descends_from_the_last_rollback_is_kept(
    keep_module, single_node, create_federation
):
    def create_checkpoint_of(step):
        module.weight.data += step
        (restarted := nn.Linear(4, 1)).load_state_dict(module.state_dict())
        return restarted

    def get_weight_after_restart(checkpoint):
        TorchAdapter(federation.create_client(timeout_s=60), checkpoint, keep_module=keep_module)
        return checkpoint.weight[0, 0].item()

    def roll_back():
        single_node.admin.rollback_federation(federation.name, confirm=federation.name, to_round=round_id)

    nn.init.ones_((module := nn.Linear(4, 1)).weight)
    federation = create_federation(single_node, export_parameters(module))
    adapter = TorchAdapter(federation.create_client(timeout_s=60), module, keep_module=True)
    round_id = adapter.sync().receipt.round_id
    module.weight.data += 100
    adapter.sync()
    roll_back()
    federation.create_client(timeout_s=60).get_model()  # Another process sees the rollback first.
    assert get_weight_after_restart(create_checkpoint_of(100)) == 1
    assert adapter.sync().replacement and module.weight[0, 0] == 1
    assert get_weight_after_restart(create_checkpoint_of(1)) == 2
    federation.create_client(timeout_s=60).sync(export_parameters(module))
    roll_back()
    assert get_weight_after_restart(create_checkpoint_of(1)) == 1


def test_new_module_with_a_further_initialization_is_replaced_without_an_error(
    single_node, create_federation
):
    torch.manual_seed(0)
    module, restarted = nn.Linear(40, 4), nn.Linear(40, 4)
    client = create_federation(single_node, export_parameters(module)).create_client(timeout_s=60)
    TorchAdapter(client, module).sync()
    nn.init.xavier_uniform_(restarted.weight)
    TorchAdapter(client, restarted)
    assert torch.equal(restarted.weight, module.weight)


def test_keep_module_false_refuses_only_training_that_follows_the_rollback(federation):
    adapter = train_and_sync(federation.create_client(), module := Network())
    expected, round_id = module.body[0].weight.clone(), adapter.model.receipt.round_id
    train_module(module)
    adapter.sync()
    checkpoint = create_checkpoint(module)
    federation.cluster.admin.rollback_federation(federation.name, confirm=federation.name, to_round=round_id)
    for _ in range(2):
        restarted = restart(federation, load_checkpoint(checkpoint), keep_module=False)
        assert torch.equal(restarted.body[0].weight, expected)
    train_module(restarted)
    with pytest.raises(ConfigurationError, match="newer than the last sync"):
        restart(federation, load_checkpoint(create_checkpoint(restarted)), keep_module=False)


@pytest.mark.parametrize("exclude", [(), ["body.*"]])
def test_seeded_module_is_accepted_after_an_interrupted_first_fit(single_node, create_federation, exclude):
    def create_module():
        torch.manual_seed(0)
        return Network()

    def raise_interrupt(*arguments):
        raise KeyboardInterrupt

    federation = create_federation(single_node, export_parameters(create_module(), exclude=exclude))
    adapter = TorchAdapter(client := federation.create_client(), module := create_module(), keep_module=False)
    with pytest.raises(KeyboardInterrupt):
        adapter.fit(lambda module, _: train_module(module), raise_interrupt, 10)
    create_checkpoint(module)
    restarted = restart(federation, create_module(), keep_module=False)
    assert restarted.head.bias.tolist() == client.get_model().parameters["head.bias"].tolist()
    assert not torch.equal(restarted.head.bias, module.head.bias)


def test_keep_module_false_refuses_only_training_after_the_erasure_of_a_neighbor(federation):
    train_and_sync(federation.create_client("b"), Network())
    adapter = train_and_sync(federation.create_client(), module := Network())
    assert len(adapter.model.lineage) == 2
    synced = create_checkpoint(module)
    train_module(module)
    trained = create_checkpoint(module)
    federation.cluster.admin.erase_client(federation.name, "b", confirm="b")
    restarted = restart(federation, load_checkpoint(synced), keep_module=False)
    expected = federation.create_client().get_model().parameters["body.0.weight"]
    assert restarted.body[0].weight.tolist() == expected.tolist() != synced["body.0.weight"].tolist()
    with pytest.raises(ConfigurationError, match="newer than the last sync"):
        restart(federation, load_checkpoint(trained), keep_module=False)


def test_checkpoint_with_one_trained_value_is_not_replaced(single_node, create_federation):
    def create_module():
        return nn.Embedding.from_pretrained(torch.ones(1000, 4), freeze=False)

    federation = create_federation(single_node, export_parameters(module := create_module()))
    TorchAdapter(federation.create_client(), module, keep_module=False).sync()
    module.weight.data[0, 1] += 1
    (restarted := create_module()).load_state_dict(module.state_dict())
    with pytest.raises(ConfigurationError, match="newer than the last sync"):
        restart(federation, restarted, keep_module=False)


@pytest.mark.parametrize("method_name", ["sync", "fit"])
def test_values_that_after_load_has_derived_are_no_training(federation, method_name):
    def halve_weight(module):
        module.body[0].weight.data /= 2

    options = {"keep_module": False, "after_load": halve_weight}
    adapter = TorchAdapter(federation.create_client(), module := Network(), **options)
    if method_name == "fit":
        adapter.fit(lambda module, _: train_module(module), lambda *_: 1.0, 10)
    else:
        train_module(module)
        adapter.sync()
    restarted = restart(federation, load_checkpoint(create_checkpoint(module)), **options)
    train_module(restarted)
    with pytest.raises(ConfigurationError, match="newer than the last sync"):
        restart(federation, load_checkpoint(create_checkpoint(restarted)), **options)


@pytest.mark.filterwarnings("ignore:The PyTorch API of nested tensors")
def test_nested_buffer_that_cannot_be_saved_is_refused(federation):
    module = Network()
    module.register_buffer("rows", torch.nested.nested_tensor([torch.ones(2), torch.ones(3)]))
    with pytest.raises(RuntimeError, match=r"(?i)nested"):
        TorchAdapter(federation.create_client(), module, keep_module=False).sync()
