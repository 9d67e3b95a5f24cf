"""Prints how far each rounding design strays from exact arithmetic in 3,000 syncs, without any training.

python -m experiments.encoding.drift

Errors are in percent of the largest difference from the initial parameters. In each block one value moves
at random and changes the largest magnitude. The others get either no update, or in total 20% of that scale,
which is under 1/100 of a step in each sync. `kept` is the share of that total that arrives.
"""

import argparse

import numpy as np

from experiments.encoding.quantizers import Design, Quantizer

SYNC_COUNT = 3000
SIZE = 62 * 20
DESIGNS = [
    "default",
    "upload_rounding=golden",
    "upload_rounding=feedback",
    "upload_rounding=nearest",
    "model_rounding=nearest",
    "upload_rounding=feedback,model_rounding=nearest",
    "steps=exact",
    "steps=exact,upload_rounding=feedback",
    "upload_bits=4",
]


def run_syncs(design, client_count, total_update):
    """Return the change of the other values of the first client. Weights are equal."""
    generator = np.random.default_rng(0)
    quantizer = Quantizer(design, [slice(0, SIZE)], client_count, seed=1)
    start = generator.uniform(-0.5, 0.5, SIZE)
    models = np.tile(start, (client_count, 1))
    # Clients with equal updates would make equal errors under deterministic rounding.
    shares = np.linspace(0.5, 1.5, client_count)[:, None] if client_count > 1 else 1
    for _ in range(SYNC_COUNT):
        models += shares * total_update / SYNC_COUNT
        models[:, ::62] = generator.uniform(0.8, 1.2, SIZE // 62)
        uploads = np.array([quantizer.round_upload(*item) for item in enumerate(models)])
        mean = uploads.mean(axis=0)
        models = np.array([quantizer.round_model(mean) for _ in models]) if client_count > 1 else uploads
    return (models[0] - start).reshape(-1, 62)[:, 1:]


def main():
    print(
        "| Design | Alone: no update, RMS | small updates, kept | RMS | Eight: no update, RMS | kept | RMS |"
    )
    for text in DESIGNS:
        cells = []
        for client_count in (1, 8):
            still, moved = (run_syncs(Design.parse(text), client_count, total) for total in (0, 0.2))
            errors = [100 * np.sqrt(np.mean(error**2)) for error in (still, moved - 0.2)]
            cells += [f"{errors[0]:.1f}", f"{moved.mean() / 0.2:.0%}", f"{errors[1]:.1f}"]
        print(f"| `{text}` |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    main()
