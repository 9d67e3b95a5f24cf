"""Requests through load balancers and proxies that behave as the RFCs allow."""

import asyncio
import contextlib
import email.utils
import socket
import ssl
import time

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from fedkin import AsyncClient, OutcomeUnknownError, UnavailableError, UploadRefusedError
from fedkin.client.http.connections import ConnectionPool
from fedkin.client.http.endpoints import create_endpoint, parse_url
from fedkin.client.http.monitor import probe_endpoint
from fedkin.client.http.transport import Request, Transport
from fedkin.cluster.network.tls import create_authority
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.client.fixtures import create_parameters
from tests.client.scripted_server import (
    CONTINUE,
    OK,
    UPLOAD,
    create_error_response,
    create_response,
    create_server_context,
    run_server,
    send_request,
    serve_connections,
)


@pytest.fixture(scope="module")
def authority():
    return create_authority("cluster")


@pytest.fixture
def server_context(authority, tmp_path):
    return create_server_context(authority, tmp_path / "server.pem")


async def read_message(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    return head, int(head.lower().partition(b"content-length:")[2].partition(b"\r\n")[0] or 0)


async def forward_request(url, request):
    reader, writer = await asyncio.open_connection("127.0.0.1", parse_url(url).port)
    writer.write(request)
    head, size_bytes = await read_message(reader)
    response = head + await reader.readexactly(size_bytes)
    writer.close()
    return response


def is_listening(url):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", parse_url(url).port)) == 0


async def test_upload_that_a_proxy_repeats_on_a_node_without_a_quorum_is_not_reported_as_refused(
    create_federation,
):
    """Like nginx, the proxy buffers a request and repeats it on the next node if the first one fails."""
    with LocalCluster(3) as cluster:
        federation, node_indexes = create_federation(cluster), [0]
        credentials = federation.get_credentials()
        cluster.kill_node(2)

        def lose_quorum():
            cluster.kill_node(0)
            cluster.kill_node(1)
            cluster.start_node(2, wait=False)
            wait_until(lambda: is_listening(cluster.endpoints[2]), "node 2 accepts connections")

        async def relay_requests(reader, writer):
            while True:
                head, size_bytes = await read_message(reader)
                writer.write(CONTINUE * (b"Expect:" in head))
                request = head.replace(b"Expect: 100-continue\r\n", b"") + await reader.readexactly(
                    size_bytes
                )
                response = await forward_request(cluster.endpoints[node_indexes[-1]], request)
                if head.startswith(b"PUT") and response.startswith(b"HTTP/1.1 200") and node_indexes == [0]:
                    await asyncio.to_thread(lose_quorum)
                    node_indexes.append(2)
                    response = await forward_request(cluster.endpoints[2], request)
                writer.write(response)

        async with (
            serve_connections(relay_requests) as url,
            AsyncClient(federation.get_credentials(endpoints=[url]), federation.directory / "a") as client,
        ):
            await client.get_model()
            client.transport.timeout_s = 10
            with pytest.raises(OutcomeUnknownError, match="may have been applied"):
                await client.sync(create_parameters(1))

            # Where no proxy can repeat it, an upload is still refused.
            for endpoint in (cluster.endpoints[2], federation.create_proxy(2).endpoint):
                path = f"/v1/federations/{federation.name}/clients/a/uploads/9"
                transport = Transport([endpoint], credentials.token, timeout_s=1, keep_alive=False)
                with pytest.raises(UploadRefusedError, match="was not applied"):
                    await transport.send(Request("PUT", path, [UPLOAD]), lambda response: None)

            await asyncio.to_thread(cluster.start_node, 0)
            client.transport.timeout_s = 60
            assert (await client.sync(create_parameters(1))).receipt.sequence == 1


@pytest.mark.parametrize("request_body", [[], [UPLOAD]], ids=["without_body", "with_body"])
@pytest.mark.parametrize(
    ("node_header", "expected_error"),
    [
        ("Fedkin-Node: {url}\r\n", UploadRefusedError),
        ("Fedkin-Node: http://127.0.0.1:1\r\n", OutcomeUnknownError),
        ("", OutcomeUnknownError),
    ],
    ids=["same_url", "other_url", "no_url"],
)
async def test_refusal_of_a_whole_request_is_certain_only_from_the_node_that_was_called(
    request_body, node_header, expected_error
):
    async def refuse_request(reader, writer):
        _, size_bytes = await read_message(reader)
        writer.write(CONTINUE)
        await reader.readexactly(size_bytes)
        writer.write(create_error_response(503, "upload_refused", node_header.format(url=url)))

    async with serve_connections(refuse_request) as url:
        with pytest.raises(expected_error):
            await send_request([url], Request("PUT", "/", request_body), timeout_s=0.3)


def replace_server_key(context, authority, path):
    """Issue the certificate at `path` again for a P-384 key."""
    old, key = x509.load_pem_x509_certificate(path.read_bytes()), ec.generate_private_key(ec.SECP384R1())
    builder = x509.CertificateBuilder(
        old.issuer, old.subject, key.public_key(), 1, old.not_valid_before_utc, old.not_valid_after_utc
    )
    for extension in old.extensions:
        builder = builder.add_extension(extension.value, extension.critical)
    certificate = builder.sign(
        serialization.load_pem_private_key(authority.key.encode(), None), hashes.SHA384()
    )
    pem = serialization.Encoding.PEM
    key_pem = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    path.write_bytes(certificate.public_bytes(pem) + key_pem)
    context.load_cert_chain(path)


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=["1.2", "1.3"])
@pytest.mark.parametrize("part", ["key_exchange", "certificate"])
async def test_load_balancer_with_p384(authority, server_context, tmp_path, part, version):
    server_context.maximum_version = version
    if part == "certificate":
        replace_server_key(server_context, authority, tmp_path / "server.pem")
    else:
        server_context.set_ecdh_curve("secp384r1")
    async with run_server(lambda head: OK, server_context) as (url, _):
        transport = Transport([url], "token", authority.certificate, timeout_s=3, keep_alive=False)
        for _ in range(2):
            assert await transport.send(Request("GET", "/"), lambda response: response.body) == b"done"
    assert transport.attempt_count == 2


@pytest.mark.parametrize("clock_offset_s", [None, -7200, 7200])
async def test_retry_after_date_is_awaited_by_the_clock_of_the_server(clock_offset_s):
    request_times = []

    def answer(head):
        request_times.append(time.time())
        now = request_times[0] + (clock_offset_s or 0)
        headers = f"Retry-After: {email.utils.formatdate(now + 2, usegmt=True)}\r\n"
        headers += f"Date: {email.utils.formatdate(now, usegmt=True)}\r\n" if clock_offset_s else ""
        return OK if request_times[1:] else create_response(503, headers=headers)

    async with run_server(answer) as (url, _):
        await send_request([url], Request("GET", "/"))
    assert request_times[1] - request_times[0] > 0.99


@pytest.mark.parametrize("value", ["soon", "-5", "Fri, 99 Jan 99999999999 00:00:00 GMT", "1 Jan 1 0:0"])
async def test_invalid_or_past_retry_after_is_ignored(value):
    responses = [create_response(503, headers=f"Retry-After: {value}\r\n"), OK]
    async with run_server(lambda head: responses.pop(0)) as (url, _):
        assert (await send_request([url], Request("GET", "/"))).body == b"done"


async def test_request_is_repeated_without_expect_after_417_and_later_ones_omit_it():
    requests = []

    async def answer_request(reader, writer):
        head, size_bytes = await read_message(reader)
        requests.append(417 if b"Expect:" in head else await reader.readexactly(size_bytes))
        writer.write(create_response(417) if b"Expect:" in head else OK)

    async with serve_connections(answer_request) as url:
        transport = Transport([url], "token", keep_alive=False)
        await transport.send(Request("PUT", "/", [UPLOAD]), lambda response: None)
        assert 417 in requests and requests.count(UPLOAD) == 1
        requests.clear()
        await transport.send(Request("PUT", "/", [UPLOAD]), lambda response: None)
    assert requests == [UPLOAD]


@pytest.mark.parametrize(
    ("no_proxy", "host", "is_direct"),
    [
        ("10.0.0.0/8", "10.1.2.3", True),
        (".corp.example, 10.1.2.9/24 ,", "10.1.2.3", True),
        ("10.0.0.0/16,fd00::/8", "10.1.2.3", False),
        ("10.0.0.0/8,fd00::/8", "[fd00::3]", True),
        ("fd00:0::3", "[fd00::3]", True),
        ("[fd00::3]:7400", "[fd00::3]", True),
        ("10.0.0.0/8,.corp.example", "node.corp.example", True),
        ("10.0.0.0/8,10.0.0.0/99", "node.corp.example", False),
    ],
)
def test_no_proxy_takes_ranges_addresses_and_names(monkeypatch, no_proxy, host, is_direct):
    monkeypatch.setenv("https_proxy", "http://127.0.0.1:1")
    monkeypatch.setenv("no_proxy", no_proxy)
    assert (create_endpoint(f"https://{host}:7400", None).proxy is None) == is_direct


@pytest.mark.parametrize("has_closure_alert", [True, False])
async def test_tls_body_without_a_length_is_complete_only_after_the_closure_alert(
    authority, server_context, has_closure_alert
):
    async def send_body(reader, writer):
        await read_message(reader)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\nbody")
        if not has_closure_alert:
            writer.get_extra_info("socket").shutdown(socket.SHUT_WR)
            await reader.read()

    async with serve_connections(send_body, server_context) as url:
        response = send_request([url], Request("GET", "/"), 1, authority.certificate)
        if has_closure_alert:
            assert (await response).body == b"body"
        else:
            with pytest.raises(UnavailableError, match="closed the connection"):
                await response


async def test_silent_read_behind_one_of_two_load_balancers_is_repeated(monkeypatch):
    """The probes of the first balancer succeed, but it has given the read to a frozen node."""
    monkeypatch.setattr("fedkin.client.http.call.STALL_TIMEOUT_S", 3600)

    async def handle_connection(reader, writer):
        while b"/servingz" in await reader.readuntil(b"\r\n\r\n"):
            writer.write(create_response(200, headers="Fedkin-Node: http://127.0.0.1:1\r\n"))
        await reader.read()

    async with serve_connections(handle_connection) as url, run_server(lambda head: OK) as (other_url, _):
        assert (await send_request([url, other_url], Request("GET", "/model"), 5)).endpoint == other_url


async def test_probe_tells_a_node_from_a_proxy(federation):
    urls = [federation.cluster.endpoints[0], federation.create_proxy().endpoint]
    async with contextlib.aclosing(ConnectionPool()) as pool:
        for endpoint in Transport(urls, "token", None)._endpoints:
            assert await probe_endpoint(pool, endpoint)
            assert endpoint.may_be_proxy == (endpoint.url == urls[1])
