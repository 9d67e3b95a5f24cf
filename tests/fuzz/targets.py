"""One function for each parser. It takes any bytes, and raises only if it has found a fault.

`TARGETS` maps a name to the function and to valid inputs from which mutations start.
"""

import asyncio
import contextlib
import socket
import struct
import tempfile
from pathlib import Path

import msgspec
import numpy as np
import safetensors.numpy
from xxhash import xxh3_64_intdigest

from fedkin.attention import SKETCH_SIZE, Attention, Sketcher
from fedkin.attention.blend import blend_parameters
from fedkin.client.model import parse_model
from fedkin.client.sync.state import ClientState, StateDirectory
from fedkin.client.sync.token_file import TokenFile, Tokens
from fedkin.client.validation import state_file
from fedkin.cluster.etcd.member_state import Timeline
from fedkin.cluster.etcd.version import EtcdVersion
from fedkin.cluster.membership.timeline import DiskReport
from fedkin.cluster.membership.witness import ExchangeDiskVersions
from fedkin.cluster.network.channel import Channel, ProtocolError
from fedkin.cluster.network.frames import MAX_FRAME_BYTES, FrameKind, encode_frame
from fedkin.cluster.network.transport import InboundConnection
from fedkin.cluster.snapshots import ReadSnapshot
from fedkin.ledger.placement.grid import get_grid
from fedkin.ledger.records import FederationRecord, ModelRecord, decode_entry, encode_entry, encode_record
from fedkin.ledger.state import Federation, FederationDefinition
from fedkin.migrations.server.chain_layout import ReadParts
from fedkin.protocol.errors import ConfigurationError, FedkinError, InvalidUploadError
from fedkin.protocol.int8 import Int8Schema
from fedkin.protocol.messages import FederationSettings, LineageEntry, ModelEnvelope, ModelInfo
from fedkin.protocol.reference_blend import blend_payloads
from fedkin.protocol.renewal import generate_renewed_token
from fedkin.protocol.schema import Schema, compute_digest
from fedkin.server.holder.reader import ReadFragments
from fedkin.server.operations.admin import parse_initial_parameters
from fedkin.server.state.federations import FederationRuntime
from fedkin.storage.segments import HEADER_BYTES, Segment
from tests.cluster.test_frames import parse_stream
from tests.fuzz.grpc_target import check_grpc_stream, create_server_bytes
from tests.fuzz.link_targets import LINK_TARGETS
from tests.ledger.records import PROFILE, LedgerDriver, create_blend
from tests.storage.stores import encode_segment

PARAMETERS = {"w": np.ones((2, 3), np.float32), "h": np.ones(2, np.float16), "n": np.array(7)}
SCHEMA = Schema.from_parameters(PARAMETERS)
PAYLOAD = SCHEMA.pack(PARAMETERS).tobytes()
REQUESTS = [
    ReadFragments(bytes(16), [768]),
    ReadParts(bytes(32)),
    ExchangeDiskVersions(
        DiskReport(0, "member", Timeline("id"), "", [(1, 2), (3, 4)], {0: EtcdVersion(3, 4)}), False
    ),
    ReadSnapshot(1, "id", 0),
]
SEGMENT = Segment(1, 2, Path("unused"))
SEGMENT_CONTENT = bytes(encode_segment(SEGMENT, [bytes([index]) * 64 * index for index in (1, 2, 1, 3)])[0])


def create_request_message(request):
    return msgspec.msgpack.encode((type(request).__name__, request))


def check_peer_stream(data):
    """After the handshake, every request is answered once or the connection is closed."""

    async def handle_request(request, attachments):
        return True, attachments

    async def serve_stream():
        handlers = {type(request).__name__: (type(request), handle_request) for request in REQUESTS}
        loop, requests, replies, received = asyncio.get_running_loop(), [], [], b""
        is_valid = True
        try:
            parse_stream(data, [4096], requests, MAX_FRAME_BYTES)
        except ProtocolError:
            is_valid = False
        connection = InboundConnection(loop, handlers)
        (request_socket, request_end), (reply_socket, reply_end) = socket.socketpair(), socket.socketpair()
        threads = asyncio.gather(
            asyncio.to_thread(connection.receive_frames, Channel(request_end)),
            asyncio.to_thread(connection.send_frames, Channel(reply_end)),
            return_exceptions=True,
        )
        request_socket.setblocking(False)
        reply_socket.setblocking(False)
        with request_socket, reply_socket, contextlib.suppress(ConnectionError):
            await loop.sock_sendall(request_socket, data)
            while (len(replies) < len(requests) or not is_valid) and (
                chunk := await loop.sock_recv(reply_socket, 2**20)
            ):
                received, replies = received + chunk, []
                parse_stream(received, [4096], replies, MAX_FRAME_BYTES)
        assert all(isinstance(result, ConnectionError | None) for result in await threads)
        if is_valid:
            assert [reply.call_id for reply in replies] == [request.call_id for request in requests]

    asyncio.run(asyncio.wait_for(serve_stream(), 60))


def check_peer_request(data):
    check_peer_stream(b"".join(encode_frame(FrameKind.REQUEST, 1, data)))


def check_segment(data, segment=SEGMENT, content=SEGMENT_CONTENT):
    """A scan finds exactly the intact records, besides any whose checksums the fuzzer has forged."""
    with contextlib.suppress(ConfigurationError):
        entries = segment.scan_records(data).tolist()
        assert all(offset + HEADER_BYTES + size <= len(data) for _, _, offset, size in entries)
        for entry in segment.scan_records(content).tolist():
            span = slice(entry[2], entry[2] + HEADER_BYTES + entry[3])
            assert (entry in entries) == (data[span] == content[span])


def create_old_segment():
    """Return a segment of format version 1, which an upgrade reads, and its content."""
    segment, content = Segment(1, 2, Path("unused"), version=1), b""
    for fragment in (b"a" * 5, b"b" * 64, b"c" * 130):
        header = struct.pack("<4sII16sQ20x", b"FKSR", 1, len(fragment), fragment, xxh3_64_intdigest(fragment))
        header += struct.pack("<Q", xxh3_64_intdigest(header, segment.salt + len(content)))
        content += header + fragment + bytes(-len(fragment) % HEADER_BYTES)
    assert len(segment.scan_records(content)) == 3
    return segment, content


OLD_SEGMENT, OLD_CONTENT = create_old_segment()


def create_entries():
    driver = LedgerDriver(3)
    driver.apply(driver.create_upload("a", 1, []))
    driver.apply(driver.create_upload("b", 1, [1]))
    driver.apply(ModelRecord("f", "a", 1, 1, PROFILE, create_blend([2])))
    driver.advance_time(2)
    return [encode_entry(b"batch", [encode_record(record)]) for record in driver.log]


def check_ledger_entry(data):
    """The state machine gives a verdict on every record that decodes. An exception would stop all nodes."""
    try:
        records = decode_entry(data).records
    except ValueError:
        return
    driver = LedgerDriver(3, upload_retention_s=1)
    driver.apply(driver.create_upload("a", 1, []))
    for record in records:
        driver.apply(record)
    driver.advance_time(4)


def check_initial_parameters(data):
    """Every node can load a federation whose body one node has accepted."""
    try:
        schema, payload, digest = parse_initial_parameters(data)
    except InvalidUploadError:
        return
    record = FederationRecord(bytes(16), "f", schema.tensors, digest, FederationSettings())
    (record,) = decode_entry(encode_entry(b"", [encode_record(record)])).records
    definition = FederationDefinition("f", record.tensors, digest, payload.tobytes())
    runtime = FederationRuntime(Federation(definition, record.settings), get_grid(3))
    assert np.isfinite(runtime.attention.sketcher.compute_sketch(runtime.schema.parse_body(data))).all()
    assert parse_initial_parameters(schema.create_header(b"{}") + payload.tobytes())[2] == digest


def check_upload_body(data):
    with contextlib.suppress(InvalidUploadError):
        payload = SCHEMA.parse_body(data)
        SCHEMA.check_finite(payload)
        expected = safetensors.numpy.load(data)
        assert all(np.array_equal(array, expected[name]) for name, array in SCHEMA.unpack(payload).items())


def create_model_body():
    info = ModelInfo("a", 1, compute_digest(PAYLOAD), [LineageEntry("a", 1, 2, "digest", 1.0)])
    return SCHEMA.create_header(msgspec.json.encode(ModelEnvelope(info))) + PAYLOAD


def check_model_body(data):
    for schema in (SCHEMA, None):
        with contextlib.suppress(FedkinError):
            model, model_schema = parse_model(bytearray(data), "a", schema)
            assert model.digest == compute_digest(model_schema.pack(model.parameters))


ENCODED_PARAMETERS = PARAMETERS | {"d": np.ones(300), "running_var": np.ones(2, np.float32)}
_DECLARED = Schema.from_parameters(ENCODED_PARAMETERS)
ENCODED_SCHEMA = Int8Schema(_DECLARED, _DECLARED.pack(ENCODED_PARAMETERS))
ENCODED_SKETCHER = Sketcher(ENCODED_SCHEMA, ENCODED_SCHEMA.initial_payload)
ENCODED_PAYLOAD = ENCODED_SCHEMA.encode(ENCODED_PARAMETERS | {"d": np.arange(-9.0, 291)}, "a", 1).tobytes()


def check_encoded_upload(data):
    """An accepted upload has a finite sketch, and it and its blend are valid and decode to finite tensors."""
    try:
        payload = ENCODED_SCHEMA.parse_body(data)
        sketch = ENCODED_SKETCHER.validate_and_sketch(payload)
    except InvalidUploadError:
        return
    assert np.isfinite(sketch).all()
    inputs, weights = [payload, ENCODED_PAYLOAD], [0.7, 0.3]
    model = blend_parameters(ENCODED_SCHEMA, inputs, weights)
    assert model.tobytes() == blend_payloads(ENCODED_SCHEMA, inputs, weights).tobytes()
    for each in (payload, model):
        ENCODED_SCHEMA.check_finite(each)
        _DECLARED.check_finite(_DECLARED.pack(ENCODED_SCHEMA.decode(each)))


def create_encoded_model_body(version, payload):
    lineage = [LineageEntry("a", 1, 2, "digest", 1.0)] * version
    envelope = msgspec.json.encode(ModelEnvelope(ModelInfo("a", version, compute_digest(payload), lineage)))
    return ENCODED_SCHEMA.create_header(envelope, is_initial=not version) + bytes(payload)


def check_encoded_model(data):
    for schema in (ENCODED_SCHEMA, SCHEMA, None):
        with contextlib.suppress(FedkinError):
            model, model_schema = parse_model(bytearray(data), "a", schema)
            assert model.parameters.keys() == model_schema.declared.offsets.keys()


def check_client_state(data):
    with contextlib.suppress(ConfigurationError):
        load_client_state(data)


def load_client_state(data):
    """The checksum is made to match, so that the input reaches the decoder."""
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "state.0").write_bytes(compute_digest(data).encode() + b"\n" + data)
        StateDirectory(Path(directory), "f", "a").load_schema()


def check_fit_state(data):
    with tempfile.TemporaryDirectory() as directory, contextlib.suppress(ConfigurationError):
        Path(directory, "fit.bin").write_bytes(compute_digest(data).encode() + b"\n" + data)
        state_file.read_state(Path(directory, "fit.bin"))


def check_token_file(data):
    """Whatever is loaded can be sent in a header."""
    with tempfile.TemporaryDirectory() as directory:
        file = TokenFile(Path(directory), "issued", None)
        file.path.write_bytes(data)
        tokens = file.load_tokens().select_token("other").list_tokens()
    assert all(each.isascii() and each.split() == [each] for each in tokens)


def create_attention(weighting_rule):
    attention = Attention(FederationSettings(weighting_rule=weighting_rule), Sketcher(SCHEMA, PAYLOAD))
    for client, sketch in enumerate(np.eye(4, SKETCH_SIZE, dtype=np.float32)):
        attention.set_profile(client, attention.select_neighbors(client, sketch).profile, client + 1)
    return attention


def check_profile(data):
    """A profile is rejected when it is stored, or every rule can select from it without an error."""
    for weighting_rule in ("adaptive", "fedamp", "fedaghn"):
        attention = create_attention(weighting_rule)
        try:
            attention.set_profile(3, data, 5)
        except ValueError:
            continue
        for client_index in (0, 3):
            selection = attention.select_neighbors(client_index, None)
            assert set(selection.neighbors) <= {0, 1, 2, 3} - {client_index}
            assert min(selection.weights) > 0 and abs(sum(selection.weights) - 1) < 1e-6
            attention.set_profile(client_index, selection.profile, 6)


TARGETS = {
    "peer_stream": (
        check_peer_stream,
        [b"".join(encode_frame(FrameKind.REQUEST, 1, create_request_message(REQUESTS[0]), [b"ab", b""])) * 2],
    ),
    "peer_request": (check_peer_request, list(map(create_request_message, REQUESTS))),
    "grpc_stream": (check_grpc_stream, [create_server_bytes()]),
    "segment": (check_segment, [SEGMENT_CONTENT]),
    "old_segment": (lambda data: check_segment(data, OLD_SEGMENT, OLD_CONTENT), [OLD_CONTENT]),
    "ledger_entry": (check_ledger_entry, create_entries()),
    "initial_parameters": (check_initial_parameters, [SCHEMA.header + PAYLOAD]),
    "upload_body": (check_upload_body, [SCHEMA.header + PAYLOAD, create_model_body()]),
    "model_body": (check_model_body, [create_model_body()]),
    "encoded_upload": (check_encoded_upload, [ENCODED_SCHEMA.header + ENCODED_PAYLOAD]),
    "encoded_model": (
        check_encoded_model,
        [
            create_encoded_model_body(0, ENCODED_SCHEMA.initial_payload),
            create_encoded_model_body(1, ENCODED_PAYLOAD),
        ],
    ),
    **LINK_TARGETS,
    "client_state": (
        check_client_state,
        [msgspec.json.encode(ClientState(federation="f", client_id="a", tensors=tuple(SCHEMA.tensors)))],
    ),
    "token_file": (
        check_token_file,
        [
            msgspec.json.encode(
                Tokens(1, compute_digest(b"issued")[:32], generate_renewed_token(1), "b", ("c",))
            )
        ],
    ),
    "fit_state": (
        check_fit_state,
        [msgspec.json.encode(state_file.Header(tensors=SCHEMA.tensors, sources=["cloud"])) + b"\n" + PAYLOAD],
    ),
    "profile": (
        check_profile,
        [create_attention(rule).select_neighbors(3, None).profile for rule in ("adaptive", "fedaghn")],
    ),
}
