"""The limit from which the default `cache_bytes` is derived."""

import psutil
import pytest

from fedkin.server.holder.memory_limit import read_memory_limit


@pytest.mark.parametrize(
    ("cgroups", "files", "expected_bytes"),
    [
        ("0::/", {"memory.max": "1000\n"}, 1000),
        ("0::/a/b", {"a/b/memory.max": "max\n", "a/memory.max": "2000\n", "c/memory.max": "1\n"}, 2000),
        ("5:cpu:/c\n4:memory:/docker/a\n0::/", {"memory/memory.limit_in_bytes": "3000\n"}, 3000),
        ("4:memory:/", {"memory/memory.limit_in_bytes": "9223372036854771712\n"}, None),
        ("0::/", {"memory.max": "max\n"}, None),
        (None, {}, None),
    ],
)
def test_lowest_limit_applies(tmp_path, cgroups, files, expected_bytes):
    contents = {f"sys/fs/cgroup/{name}": content for name, content in files.items()}
    for name, content in (contents | ({"proc/self/cgroup": cgroups} if cgroups else {})).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content)
    assert read_memory_limit(tmp_path) == (expected_bytes or psutil.virtual_memory().total)
