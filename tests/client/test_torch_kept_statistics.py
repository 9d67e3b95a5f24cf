"""The running statistics of a module whose first adapter had `keep_module=True`."""

import copy

from tests.client.torch_modules import create_checkpoint, nn, restart, torch

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters


def test_recalibrated_statistics_replace_those_of_a_kept_module(single_node, create_federation):
    pretrained = nn.Sequential(nn.Linear(4, 8), nn.BatchNorm1d(8), nn.Linear(8, 1))
    for _ in range(30):
        pretrained(5 * torch.randn(16, 4))
    federation = create_federation(single_node, export_parameters(pretrained, exclude="2"))
    adapter = TorchAdapter(federation.create_client(), module := copy.deepcopy(pretrained), keep_module=True)
    module[2].weight.data += 1
    torch.optim.swa_utils.update_bn([torch.randn(16, 4)], module)
    adapter.sync()
    create_checkpoint(module)
    pretrained[2].load_state_dict(module[2].state_dict())
    assert restart(federation, pretrained)[1].running_var.tolist() == module[1].running_var.tolist()
