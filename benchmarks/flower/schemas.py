"""The payload format that the Flower server and its clients share."""

import numpy as np

from fedkin.protocol.int8 import create_schema
from fedkin.protocol.schema import Schema


def create_model_schema(encoding, parameter_count):
    initial_parameters = {"weights": np.zeros(parameter_count, np.float32)}
    declared = Schema.from_parameters(initial_parameters)
    return create_schema(encoding, declared, declared.pack(initial_parameters))
