"""Trains a fleet with the node's weighting rule, and records the payloads of its syncs.

python -m experiments.link.payloads agent int8 agent-int8.npz

`agent` is the store agent's model and training, with 3,000 products and 480 days of sales. `torch` is a
PyTorch perceptron with 200,000 parameters. The agent's sales grow by a day before the last round.
"""

import argparse
import functools

import numpy as np

from fedkin.attention import Attention, Sketcher
from fedkin.attention.blend import blend_parameters
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema, load_parameters

CLIENT_COUNT = 34
PRODUCT_COUNT = 3000
DAY_COUNT = 480


def create_agent_task(round_count):
    from fedkin.forecast.features import FeatureTable
    from fedkin.forecast.history import SalesHistory
    from fedkin.forecast.model import create_initial_parameters
    from fedkin.forecast.training import train_model

    def train(client_index, parameters, round_index):
        chain, store = np.random.default_rng(0), np.random.default_rng([1, client_index])
        days, shape = np.arange(DAY_COUNT + 1)[:, None], (DAY_COUNT + 1, PRODUCT_COUNT)
        promotions = store.random(shape) < 0.1
        log_means = (
            store.normal(chain.normal(1, 1, PRODUCT_COUNT), 0.25)
            + 0.3 * np.sin(2 * np.pi * days / 7)
            + chain.normal(0, 0.2, PRODUCT_COUNT) * np.sin(2 * np.pi * (days / 365 + chain.random(shape[1])))
            + chain.normal(0.6, 0.2, PRODUCT_COUNT) * promotions
        )
        prices = chain.uniform(1, 20, PRODUCT_COUNT) * (1 - 0.2 * promotions)
        columns = [each.astype(np.float32) for each in (store.poisson(np.exp(log_means)), prices, promotions)]
        table = FeatureTable(SalesHistory(np.datetime64("2025-01-06"), 1, np.arange(PRODUCT_COUNT), *columns))
        day_count = DAY_COUNT + (round_index == round_count - 1)
        return train_model(
            parameters,
            table.truncate(day_count - 14),
            seed=round_index,
            secret=store.bytes(32),
            full_table=table.truncate(day_count),
        )

    return create_initial_parameters(PRODUCT_COUNT), train


def create_torch_task(round_count):
    import torch

    from fedkin.client.pytorch import convert_to_parameters, convert_to_state_dict

    torch.manual_seed(0)
    teacher, linear = torch.randn(64, 10), torch.nn.Linear
    module = torch.nn.Sequential(
        linear(64, 410), torch.nn.ReLU(), linear(410, 410), torch.nn.ReLU(), linear(410, 10)
    )
    get_inputs = functools.cache(lambda client_index: torch.randn(512, 64))

    def train(client_index, parameters, round_index):
        module.load_state_dict(convert_to_state_dict(parameters))
        optimizer = torch.optim.SGD(module.parameters(), 0.05, momentum=0.9)
        for inputs in get_inputs(client_index)[torch.randperm(512)].split(32):
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(module(inputs), (inputs @ teacher).argmax(1)).backward()
            optimizer.step()
        return convert_to_parameters(module.state_dict())

    return {name: each.copy() for name, each in convert_to_parameters(module.state_dict()).items()}, train


TASKS = {"agent": create_agent_task, "torch": create_torch_task}


def load_recording(path):
    """Return the schema, the initial parameters, and the uploads and models by round and client."""
    recording = np.load(path)
    parameters = load_parameters(recording["initial_body"].tobytes())
    declared = Schema.from_parameters(parameters)
    schema = create_schema(str(recording["encoding"]), declared, declared.pack(parameters))
    return schema, parameters, recording["uploads"], recording["models"]


def record_fleet(task_name, encoding, round_count, output_path):
    initial_parameters, train = TASKS[task_name](round_count)
    declared = Schema.from_parameters(initial_parameters)
    initial_payload = declared.pack(initial_parameters)
    schema = create_schema(encoding, declared, initial_payload)
    sketcher = Sketcher(schema, initial_payload, ())
    attention = Attention(FederationSettings(), sketcher)
    uploads, models = np.zeros((2, round_count, CLIENT_COUNT, schema.size_bytes), np.uint8)
    latest, input_counts = uploads[0].copy(), np.zeros((round_count, CLIENT_COUNT), int)
    for round_index in range(round_count):
        for index in range(CLIENT_COUNT):
            start = (
                schema.decode(models[round_index - 1, index].copy()) if round_index else initial_parameters
            )
            payload = schema.encode(train(index, start, round_index), str(index), round_index + 1)
            uploads[round_index, index] = latest[index] = payload
            selection = attention.select_neighbors(
                index, sketcher.compute_sketch(payload), sketcher.measure_traits([payload])
            )
            attention.set_profile(index, selection.profile, round_index * CLIENT_COUNT + index + 1)
            inputs = latest[[index, *selection.neighbors]]
            models[round_index, index] = blend_parameters(schema, list(inputs), list(selection.weights))
            input_counts[round_index, index] = len(inputs)
        print(f"round {round_index}: median input count {np.median(input_counts[round_index])}", flush=True)
        recent = slice(max(0, round_index - 3), round_index + 1)
        np.savez(
            output_path,
            encoding=encoding,
            initial_body=np.frombuffer(declared.header + initial_payload.tobytes(), np.uint8),
            uploads=uploads[recent],
            models=models[recent],
            input_counts=input_counts[recent],
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("task", choices=TASKS)
    parser.add_argument("encoding", choices=("int8", "float32"))
    parser.add_argument("output_path")
    parser.add_argument("--round-count", type=int, default=6)
    options = parser.parse_args()
    record_fleet(options.task, options.encoding, options.round_count, options.output_path)
