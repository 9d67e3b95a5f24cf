import asyncio
import secrets
import shutil

import pytest

from fedkin.object_store import ObjectStoreError, check_conditional_writes, normalize_store_url, open_store
from fedkin.protocol.errors import ConfigurationError
from tests.object_store.s3_servers import CREDENTIALS, run_minio, run_rclone


@pytest.fixture(scope="module")
def minio_url(tmp_path_factory):
    with run_minio(tmp_path_factory.mktemp("minio")) as url:
        yield url


@pytest.fixture(params=["directory", "s3"])
def store(request, tmp_path):
    if request.param == "directory":
        return open_store(tmp_path)
    return open_store(request.getfixturevalue("minio_url").replace("?", f"/a/{secrets.token_hex(4)}?"))


async def assert_every_operation_fails(store):
    for operation in (
        lambda: store.create_object("a/b", b"x"),
        lambda: store.overwrite_object("a/b", b"x"),
        lambda: store.read_object("a/b"),
        lambda: store.list_names("a"),
        store.list_names,
    ):
        with pytest.raises(ObjectStoreError, match="cannot access"):
            await operation()


async def test_create_keeps_an_object_and_overwrite_replaces_it(store):
    assert await store.read_object("a/b/1") is None
    assert await store.create_object("a/b/1", b"first")
    assert not await store.create_object("a/b/1", b"second")
    assert await store.read_object("a/b/1") == b"first"
    for key in ("a/b/1", "c/new"):
        await store.overwrite_object(key, b"third")
        assert await store.read_object(key) == b"third"


async def test_stream_is_written_whole_or_not_at_all(store):
    parts = [secrets.token_bytes(size) for size in (10, 2**20, 0, 3 * 2**20, 5)]

    async def iterate_groups(error=None):
        for part in parts:
            yield [memoryview(part), b"-"]
        if error:
            raise error

    with pytest.raises(KeyError):
        await store.write_stream("a/failed", iterate_groups(KeyError()))
    await store.write_stream("a/whole", iterate_groups())
    assert await store.list_names("a") == ["whole"]
    assert await store.read_object("a/whole") == b"-".join([*parts, b""])


async def test_stream_fails_if_its_partial_file_is_removed(tmp_path):
    store = open_store(tmp_path)

    async def iterate_groups():
        yield [bytes(2**20)]
        await store.remove_partial_objects("a")
        yield [b"end"]

    with pytest.raises(ObjectStoreError):
        await store.write_stream("a/b", iterate_groups())
    assert await store.read_object("a/b") is None


async def test_change_time_is_kept_by_a_refused_create(store):
    with pytest.raises(ObjectStoreError):
        await store.get_change_time_ns("a")
    await store.create_object("a", b"first")
    time_ns = await store.get_change_time_ns("a")
    await store.create_object("a", b"second")
    assert await store.get_change_time_ns("a") == time_ns > 10**18


async def test_large_create_is_conditional(store):
    content = secrets.token_bytes(12 * 2**20)
    assert await store.create_object("large", content)
    assert not await store.create_object("large", content[::-1])
    assert await store.read_object("large") == content


async def test_list_returns_direct_children_without_the_probe(store):
    await asyncio.gather(*(check_conditional_writes(store) for _ in range(3)))
    for key in ("a/x/2", "a/x/1", "a/y", "ab/z"):
        await store.create_object(key, b"")
    assert await store.list_names() == ["a", "ab"]
    assert await store.list_names("a") == await store.list_names("a/") == ["x", "y"]
    assert await store.list_names("a/x") == ["1", "2"]
    assert await store.list_names("missing") == []


async def test_concurrent_creates_have_one_winner(store):
    writers = [open_store(store.url) for _ in range(8)]
    for key in (f"race/{index}/record" for index in range(20)):
        results = await asyncio.gather(
            *(writer.create_object(key, bytes([index])) for index, writer in enumerate(writers))
        )
        assert sum(results) == 1
        assert await store.read_object(key) == bytes([results.index(True)])


async def test_missing_root_is_an_error_and_is_not_created(tmp_path):
    root = tmp_path / "mount"
    root.mkdir()
    store = open_store(root)
    await store.create_object("a/b", b"x")
    shutil.rmtree(root)
    await assert_every_operation_fails(store)
    assert not root.exists()


async def test_missing_bucket_is_an_error(minio_url):
    await assert_every_operation_fails(open_store(minio_url.replace("bucket", "missing")))


async def test_wrong_secret_key_is_an_error(minio_url, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret-key")
    await assert_every_operation_fails(open_store(minio_url))


async def test_stopped_server_is_an_error(tmp_path, monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    with run_minio(tmp_path) as url:
        store = open_store(url)
        await store.create_object("a/b", b"x")
    await assert_every_operation_fails(store)


async def test_store_that_ignores_conditional_writes_is_refused(tmp_path):
    with run_rclone(tmp_path) as url, pytest.raises(ConfigurationError, match="ignores conditional writes"):
        await check_conditional_writes(open_store(url))


def test_directory_urls_become_absolute_paths(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    expected = tmp_path / "my archive"
    assert normalize_store_url("my archive/") == normalize_store_url(expected.as_uri()) == str(expected)


@pytest.mark.parametrize(
    "url",
    [
        "",
        "gs://bucket",
        "file://relative/path",
        "s3://",
        "s3://[",
        "s3://key:password@bucket",
        "s3://bucket?secret_access_key=password",
        "s3://bucket?endpoint=127.0.0.1:9000",
        "s3://bucket?endpoint=http://127.0.0.1:port",
        "s3://bucket?region=",
    ],
)
def test_invalid_url_is_refused_without_printing_it(url):
    with pytest.raises(ConfigurationError, match="s3://BUCKET") as raised:
        normalize_store_url(url)
    assert "password" not in str(raised.value)
