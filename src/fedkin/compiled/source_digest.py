"""A digest of a module and of all modules of this package that it imports, directly or not."""

import functools
import hashlib
import re
from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parents[1]

# Parsing would add 0.8 s to each start of a node. A test compares the results with those of `ast`.
_IMPORT_PATTERN = re.compile(r"^ *(?:from|import) (fedkin[\w.]*)(?: import (\([^)]*|.*))?", re.MULTILINE)


@functools.cache
def compute_source_digest(source_path: Path) -> str:
    digests = (hashlib.sha256(_read_source(path)).digest() for path in sorted(list_dependencies(source_path)))
    return hashlib.sha256(b"".join(digests)).hexdigest()[:16]


def list_dependencies(source_path: Path) -> set[Path]:
    """Return `source_path` and the transitive closure of its imports, including those within functions."""
    paths, pending_paths = {source_path}, [source_path]
    while pending_paths:
        new_paths = list_imports(pending_paths.pop()) - paths
        paths |= new_paths
        pending_paths += new_paths
    return paths


@functools.cache
def list_imports(source_path: Path) -> frozenset[Path]:
    stems = []
    for module_name, names in _IMPORT_PATTERN.findall(_read_source(source_path).decode()):
        stems.append(stem := PACKAGE_DIRECTORY.parent.joinpath(*module_name.split(".")))
        if stem.is_dir():
            stems += [stem / name for name in re.findall(r"\w+", names)]
    paths = (path for stem in stems for path in (stem.with_suffix(".py"), stem / "__init__.py"))
    return frozenset(filter(Path.is_file, paths))


@functools.cache
def _read_source(source_path: Path) -> bytes:
    return source_path.read_bytes()
