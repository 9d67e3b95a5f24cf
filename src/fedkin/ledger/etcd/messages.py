"""The subset of etcd's v3 gRPC API that fedkin uses. It is identical in etcd 3.4, 3.5 and 3.6.

Names and field numbers follow etcd's `rpc.proto` and `kv.proto`. The classes are built at import time, so the
package needs no generated code that is tied to one protobuf release. Enum fields are declared as integers.
"""

from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

_HEADER = {"header": (1, "ResponseHeader")}

# message: {field: (number, type)}
_MESSAGES: dict[str, dict[str, tuple[int, str]]] = {
    "Empty": {},
    "ResponseHeader": {"cluster_id": (1, "uint64"), "member_id": (2, "uint64"), "revision": (3, "int64")},
    "Response": _HEADER,
    "RangeRequest": {"key": (1, "bytes"), "revision": (4, "int64"), "serializable": (7, "bool")},
    "RangeResponse": {**_HEADER, "kvs": (2, "repeated KeyValue")},
    "PutRequest": {"key": (1, "bytes"), "value": (2, "bytes")},
    "DeleteRangeRequest": {"key": (1, "bytes")},
    "CompactionRequest": {"revision": (1, "int64")},
    "WatchCreateRequest": {"key": (1, "bytes"), "start_revision": (3, "int64"), "fragment": (8, "bool")},
    "WatchRequest": {"create_request": (1, "WatchCreateRequest")},
    "KeyValue": {"mod_revision": (3, "int64"), "value": (5, "bytes")},
    "Event": {"kv": (2, "KeyValue")},
    "WatchResponse": {
        "header": (1, "ResponseHeader"),
        "canceled": (4, "bool"),
        "compact_revision": (5, "int64"),
        "events": (11, "repeated Event"),
    },
    "Member": {
        "id": (1, "uint64"),
        "name": (2, "string"),
        "peer_urls": (3, "repeated string"),
        "is_learner": (5, "bool"),
    },
    "MemberRequest": {"id": (1, "uint64")},
    "MemberUpdateRequest": {"id": (1, "uint64"), "peer_urls": (2, "repeated string")},
    "MemberAddRequest": {"peer_urls": (1, "repeated string"), "is_learner": (2, "bool")},
    "MemberAddResponse": {**_HEADER, "member": (2, "Member")},
    "MemberListResponse": {**_HEADER, "members": (2, "repeated Member")},
    "StatusResponse": {
        **_HEADER,
        "version": (2, "string"),
        "db_size": (3, "int64"),
        "leader": (4, "uint64"),
        "raft_index": (5, "uint64"),
        "raft_term": (6, "uint64"),
        "errors": (8, "repeated string"),
        "db_size_in_use": (9, "int64"),
        "is_learner": (10, "bool"),
    },
    "AlarmRequest": {"action": (1, "int32"), "member_id": (2, "uint64"), "alarm": (3, "int32")},
    "AlarmMember": {"member_id": (1, "uint64"), "alarm": (2, "int32")},
    "AlarmResponse": {"alarms": (2, "repeated AlarmMember")},
    # `Message` of raft.proto, which members send to each other.
    "RaftMessage": {
        "type": (1, "int32"),
        "receiver": (2, "uint64"),
        "sender": (3, "uint64"),
        "term": (4, "uint64"),
        "snapshot": (9, "bytes"),
    },
    "SnapshotFile": {"data": (2, "bytes")},
    # The records of etcd's write-ahead log, from record.proto and raft.proto.
    "WalRecord": {"type": (1, "int64"), "crc": (2, "uint32"), "data": (3, "bytes")},
    "WalMetadata": {"member_id": (1, "uint64"), "cluster_id": (2, "uint64")},
    "RaftEntry": {"type": (1, "int32"), "term": (2, "uint64"), "index": (3, "uint64"), "data": (4, "bytes")},
    "HardState": {"term": (1, "uint64"), "vote": (2, "uint64"), "commit": (3, "uint64")},
    "WalSnapshot": {"index": (1, "uint64"), "term": (2, "uint64")},
}

# service/method: (request, response)
_METHODS = {
    "KV/Range": ("RangeRequest", "RangeResponse"),
    "KV/Put": ("PutRequest", "Response"),
    "KV/DeleteRange": ("DeleteRangeRequest", "Response"),
    "KV/Compact": ("CompactionRequest", "Response"),
    "Watch/Watch": ("WatchRequest", "WatchResponse"),
    "Cluster/MemberList": ("Empty", "MemberListResponse"),
    "Cluster/MemberAdd": ("MemberAddRequest", "MemberAddResponse"),
    "Cluster/MemberUpdate": ("MemberUpdateRequest", "Response"),
    "Cluster/MemberRemove": ("MemberRequest", "Response"),
    "Cluster/MemberPromote": ("MemberRequest", "Response"),
    "Maintenance/Status": ("Empty", "StatusResponse"),
    "Maintenance/Alarm": ("AlarmRequest", "AlarmResponse"),
    "Maintenance/Defragment": ("Empty", "Response"),
    "Maintenance/MoveLeader": ("MemberRequest", "Response"),
}


def _create_classes() -> dict[str, Any]:
    field_descriptor = descriptor_pb2.FieldDescriptorProto
    file = descriptor_pb2.FileDescriptorProto(name="etcd.proto", syntax="proto3")
    for message_name, fields in _MESSAGES.items():
        message = file.message_type.add(name=message_name)
        for field_name, (number, declaration) in fields.items():
            is_repeated, _, type_name = declaration.rpartition(" ")
            label = field_descriptor.LABEL_REPEATED if is_repeated else field_descriptor.LABEL_OPTIONAL
            field = message.field.add(name=field_name, number=number, label=label)
            if type_name in _MESSAGES:
                field.type, field.type_name = field_descriptor.TYPE_MESSAGE, f".{type_name}"
            else:
                field.type = getattr(field_descriptor, f"TYPE_{type_name.upper()}")
    return dict(message_factory.GetMessages([file], descriptor_pool.DescriptorPool()))


_CLASSES = _create_classes()
METHOD_TYPES = {method: (_CLASSES[request], _CLASSES[reply]) for method, (request, reply) in _METHODS.items()}
"""The request class and the response class of each method."""
RaftMessage = _CLASSES["RaftMessage"]
WalRecord = _CLASSES["WalRecord"]
SnapshotFile = _CLASSES["SnapshotFile"]
WAL_PAYLOAD_TYPES = {
    1: _CLASSES["WalMetadata"],
    2: _CLASSES["RaftEntry"],
    3: _CLASSES["HardState"],
    5: _CLASSES["WalSnapshot"],
}
"""The class of a `WalRecord`'s data, by its type."""
