"""Many Flower clients in one process, each on its own connection. Their CPU time is not counted.

Usage: clients.py PORT ENCODING FIRST_INDEX CLIENT_COUNT PARAMETER_COUNT
"""

import asyncio
import itertools
import sys

import grpc
import numpy as np
from flwr.proto.transport_pb2 import ClientMessage, Parameters
from flwr.proto.transport_pb2_grpc import FlowerServiceStub
from schemas import create_model_schema

GROUP_COUNT = 24
WINDOW_COUNT = 100_000
CHANNEL_OPTIONS = [("grpc.use_local_subchannel_pool", 1), ("grpc.max_receive_message_length", -1)]


async def run_client(port, client_index, pool, schema):
    size = len(pool) - WINDOW_COUNT
    generator = np.random.default_rng(client_index)
    group = client_index % GROUP_COUNT
    async with grpc.aio.insecure_channel(f"127.0.0.1:{port}", CHANNEL_OPTIONS) as channel:
        stream = FlowerServiceStub(channel).Join(wait_for_ready=True)
        sequences = itertools.count(1)
        while (message := await stream.read()).HasField("fit_ins"):
            model = schema.decode(message.fit_ins.parameters.tensors[0])["weights"]
            if model.any() and np.dot(model, pool[group : group + size]) < size:
                raise RuntimeError(f"the model of client {client_index} does not resemble its group")
            upload = (
                2 * pool[group : group + size] + pool[generator.integers(GROUP_COUNT, WINDOW_COUNT) :][:size]
            )
            payload = schema.encode({"weights": upload}, str(client_index), next(sequences))
            parameters = Parameters(tensors=[payload.tobytes()], tensor_type="raw")
            await stream.write(
                ClientMessage(fit_res=ClientMessage.FitRes(parameters=parameters, num_examples=1))
            )
        await stream.write(ClientMessage(disconnect_res=ClientMessage.DisconnectRes()))


async def main(port, encoding, first_index, client_count, parameter_count):
    pool = np.random.default_rng(0).standard_normal(parameter_count + WINDOW_COUNT, np.float32)
    schema = create_model_schema(encoding, parameter_count)
    await asyncio.gather(
        *(run_client(port, first_index + index, pool, schema) for index in range(client_count))
    )


if __name__ == "__main__":
    asyncio.run(main(int(sys.argv[1]), sys.argv[2], *map(int, sys.argv[3:])))
