"""Coverage-guided fuzzing of one parser, with 2 GB and 5 s for each input.

Usage: pip install atheris; python -m tests.fuzz.run_atheris TARGET CORPUS_DIRECTORY DURATION_S
"""

import importlib.util
import re
import sys
from pathlib import Path

import atheris
import structlog

KERNEL_PATTERN = re.compile(r"^(from numba|import numba|@\w*kernel)", re.MULTILINE)


def list_kernel_modules():
    """Return the modules with numba kernels. numba cannot compile instrumented bytecode."""
    root = Path(importlib.util.find_spec("fedkin").origin).parents[1]
    paths = [path for path in root.glob("fedkin/**/*.py") if KERNEL_PATTERN.search(path.read_text("utf-8"))]
    return [".".join(path.relative_to(root).with_suffix("").parts) for path in paths]


def main(target_name, corpus_directory, duration_s):
    with atheris.instrument_imports(include=["fedkin"], exclude=list_kernel_modules()):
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
