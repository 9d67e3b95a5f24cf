"""Compares the bases of differences on recorded syncs: the last model, and the uploads that nodes store.

python -m experiments.link.bases agent-int8.npz

`payloads.py` writes the file. The figures are means over the clients of its last two rounds.
"""

import sys
import time

import numpy as np
import zstandard

from experiments.link.payloads import load_recording
from fedkin.protocol.differences import Base, decode_difference, encode_difference

for path in sys.argv[1:]:
    schema, _, uploads, models = load_recording(path)
    designs = {
        "upload from the last model": (models[-3:-1], uploads[-2:]),
        "model from the last model": (models[-3:-1], models[-2:]),
        "upload from the previous upload": (uploads[-3:-1], uploads[-2:]),
        "model from its own upload": (uploads[-2:], models[-2:]),
    }
    plain_bytes = np.mean([len(zstandard.compress(payload.data, 1)) for payload in uploads[-1]])
    print(f"{path}: Zstandard alone leaves {plain_bytes / schema.size_bytes:.0%}")
    for name, (bases, payloads) in designs.items():
        sizes, start_s = [], time.process_time()
        for base_payload, payload in zip(np.vstack(bases), np.vstack(payloads), strict=True):
            base = Base(schema, 1, "", base_payload)
            sizes.append(len(difference := encode_difference(base, schema.header, payload)))
            assert decode_difference(base, difference) == schema.header + payload.tobytes()
        cpu_ms = 1000 * (time.process_time() - start_s) / len(sizes)
        print(f"  {name}: {np.mean(sizes) / schema.size_bytes:.0%}, {cpu_ms:.1f} ms to encode and decode")
