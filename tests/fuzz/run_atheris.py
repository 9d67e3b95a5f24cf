"""Coverage-guided fuzzing of one parser, with 2 GB and 5 s for each input.

Usage: pip install atheris; python -m tests.fuzz.run_atheris TARGET CORPUS_DIRECTORY DURATION_S
"""

import sys
from pathlib import Path

import atheris
import structlog


def main(target_name, corpus_directory, duration_s):
    # Numba cannot compile instrumented bytecode, so the attention package is imported in between.
    with atheris.instrument_imports(include=["fedkin"]):
        import fedkin.protocol.schema
    import fedkin.attention.blend  # noqa: F401

    with atheris.instrument_imports(include=["fedkin"]):
        from tests.fuzz.targets import TARGETS

    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    check_input, seeds = TARGETS[target_name]
    Path(corpus_directory).mkdir(parents=True, exist_ok=True)
    for index, seed in enumerate(seeds):
        check_input(seed)
        Path(corpus_directory, f"seed-{index}").write_bytes(seed)
    limits = ["-rss_limit_mb=2048", "-timeout=5", f"-max_total_time={duration_s}"]
    atheris.Setup(
        [sys.argv[0], corpus_directory, f"-artifact_prefix={corpus_directory}-", *limits], check_input
    )
    atheris.Fuzz()


if __name__ == "__main__":
    main(*sys.argv[1:])
