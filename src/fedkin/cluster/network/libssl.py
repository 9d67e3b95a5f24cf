"""TLS through the public C API of the system's OpenSSL. See journal/peer-transport.md.

Python's `ssl` takes the GIL again after each received record of 16 KiB, and makes a system call for each
record. A chain of OpenSSL's BIO filters has neither cost, and compiled code can call it.
"""

import ctypes
import functools
import math
import ssl
import timeit
import weakref
from contextlib import suppress
from ctypes import c_char_p, c_int, c_long, c_size_t, c_uint64, c_ulong, c_void_p
from typing import Any

from fedkin.cluster.config import TlsFiles

RECORD_BYTES = 2**14
SOCKET_BUFFER_BYTES = 2**18
CIPHER_SUITES = {
    b"TLS_AES_128_GCM_SHA256": b"aes-128-gcm",
    b"TLS_CHACHA20_POLY1305_SHA256": b"chacha20-poly1305",
}

# Macros of OpenSSL's headers. Their values are part of its ABI.
BIO_CTRL_FLUSH, BIO_FLAGS_WRITE, BIO_FLAGS_SHOULD_RETRY, _BIO_C_GET_SSL, BIO_C_SET_BUFF_SIZE = (
    11,
    2,
    8,
    110,
    117,
)
BIO_TYPE_SOCKET = 0x505
_SSL_CTRL_MODE, _SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER, _SSL_CTRL_SET_MIN_PROTO_VERSION = 33, 2, 123
_SSL_VERIFY_PEER_REQUIRED, _SSL_OP_IGNORE_UNEXPECTED_EOF, _SSL_FILETYPE_PEM = 3, 0x80, 1
_SSL_CTRL_SET_SESS_CACHE_MODE, _X509_CHECK_FLAG_NEVER_CHECK_SUBJECT = 44, 0x20

# The result type and the argument types of the functions that Python calls.
_SIGNATURES: dict[tuple[Any, ...], str] = {
    (None,): "ERR_clear_error",
    (None, c_void_p): "BIO_free_all EVP_CIPHER_CTX_free SSL_CTX_free",
    (None, c_void_p, c_int): "SSL_CTX_set_quiet_shutdown X509_VERIFY_PARAM_set_hostflags",
    (None, c_void_p, c_int, c_void_p): "SSL_CTX_set_verify",
    (c_void_p,): "BIO_f_buffer EVP_CIPHER_CTX_new TLS_method",
    (c_void_p, c_void_p): "BIO_new EVP_get_cipherbyname SSL_CTX_new SSL_get0_param",
    (c_void_p, c_void_p, c_void_p): "BIO_push",
    (c_void_p, c_void_p, c_int): "BIO_new_ssl",
    (c_void_p, c_int, c_int): "BIO_new_socket",
    (c_int, c_void_p): "SSL_CTX_check_private_key",
    (c_int, c_void_p, c_int): "BIO_test_flags SSL_key_update",
    (c_int, c_void_p, c_size_t): "SSL_CTX_set_num_tickets",
    (c_int, c_void_p, c_char_p): (
        "SSL_CTX_set_cipher_list SSL_CTX_set_ciphersuites SSL_CTX_use_certificate_chain_file "
        "X509_VERIFY_PARAM_set1_ip_asc"
    ),
    (c_int, c_void_p, c_char_p, c_int): "BIO_read BIO_write SSL_CTX_use_PrivateKey_file",
    (c_int, c_void_p, c_char_p, c_size_t): "X509_VERIFY_PARAM_set1_host",
    (c_int, c_void_p, c_char_p, c_char_p): "SSL_CTX_load_verify_locations",
    (c_int, *[c_void_p] * 4, c_int): "EVP_EncryptUpdate",
    (c_int, *[c_void_p] * 5): "EVP_EncryptInit_ex",
    (c_long, c_void_p): "SSL_get_verify_result",
    (c_long, c_void_p, c_int, c_long, c_void_p): "BIO_ctrl SSL_CTX_ctrl",
    (c_uint64, c_void_p, c_uint64): "SSL_CTX_set_options",
    (c_ulong,): "ERR_peek_error",
    (c_char_p, c_ulong): "ERR_reason_error_string X509_verify_cert_error_string",
}


def _load_library() -> ctypes.PyDLL:
    """The loader returns the copy that `ssl` has loaded, if any. Calls through a `PyDLL` keep the GIL."""
    for version in ("3", "4", "1.1"):
        with suppress(OSError):
            library = ctypes.PyDLL(f"libssl.so.{version}")
            for (result_type, *argument_types), names in _SIGNATURES.items():
                for function in (getattr(library, name) for name in names.split()):
                    function.restype, function.argtypes = result_type, argument_types
            return library
    raise ImportError("a node needs the shared library libssl of OpenSSL 1.1.1 or later")


libssl = _load_library()


def pop_error(session: int | None = None) -> str:
    """Return the cause of this thread's failed call, or "" if it was a system call or the end of a stream."""
    reason = libssl.ERR_reason_error_string(libssl.ERR_peek_error()) or b""
    libssl.ERR_clear_error()
    if session and (result := libssl.SSL_get_verify_result(session)):
        reason += b": " + libssl.X509_verify_cert_error_string(result)
    return reason.decode()


def _check_result(result: int | None) -> int:
    if not result:
        raise OSError(f"OpenSSL: {pop_error()}")
    return result


@functools.cache
def _measure_cipher(suite: bytes) -> float:
    """Return the seconds to encrypt a record. Which suite is faster depends on the CPU and on OpenSSL."""
    context, cipher = libssl.EVP_CIPHER_CTX_new(), libssl.EVP_get_cipherbyname(CIPHER_SUITES[suite])
    data, size = ctypes.create_string_buffer(RECORD_BYTES), ctypes.byref(c_int())
    duration_s = math.inf
    if cipher and libssl.EVP_EncryptInit_ex(context, cipher, None, data, data):
        encrypt = functools.partial(libssl.EVP_EncryptUpdate, context, data, size, data, len(data))
        duration_s = min(timeit.repeat(encrypt, number=1, repeat=100))
    libssl.EVP_CIPHER_CTX_free(context)
    return duration_s


class _Context:
    """The node's certificate, the faster cipher first, and no resumption of sessions."""

    def __init__(self, files: TlsFiles, min_version: ssl.TLSVersion, *further_suites: bytes) -> None:
        suites: list[bytes] = sorted(CIPHER_SUITES, key=_measure_cipher)
        libssl.ERR_clear_error()
        self.pointer = pointer = _check_result(libssl.SSL_CTX_new(libssl.TLS_method()))
        weakref.finalize(self, libssl.SSL_CTX_free, pointer).atexit = False
        # Every message states its size, so a truncation is detected without close_notify.
        libssl.SSL_CTX_set_options(pointer, _SSL_OP_IGNORE_UNEXPECTED_EOF)
        libssl.SSL_CTX_ctrl(pointer, _SSL_CTRL_MODE, _SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER, None)
        # A client that closes with unread tickets resets the connection, and loses what it has not sent yet.
        libssl.SSL_CTX_set_num_tickets(pointer, 0)
        _check_result(
            libssl.SSL_CTX_ctrl(pointer, _SSL_CTRL_SET_MIN_PROTO_VERSION, min_version, None)
            and libssl.SSL_CTX_set_ciphersuites(pointer, b":".join([*suites, *further_suites]))
            and libssl.SSL_CTX_use_certificate_chain_file(pointer, files.certificate_file.encode())
            and libssl.SSL_CTX_use_PrivateKey_file(pointer, files.key_file.encode(), _SSL_FILETYPE_PEM)
            and libssl.SSL_CTX_check_private_key(pointer)
        )


class TlsContext(_Context):
    """Mutual TLS 1.3, for both ends of a connection between nodes."""

    def __init__(self, files: TlsFiles) -> None:
        super().__init__(files, ssl.TLSVersion.TLSv1_3)
        libssl.SSL_CTX_set_verify(self.pointer, _SSL_VERIFY_PEER_REQUIRED, None)
        libssl.SSL_CTX_set_quiet_shutdown(self.pointer, True)
        _check_result(libssl.SSL_CTX_load_verify_locations(self.pointer, files.ca_file.encode(), None))


class HttpsContext(_Context):
    """TLS 1.2 or 1.3, for the server's end of a client's connection."""

    def __init__(self, files: TlsFiles) -> None:
        super().__init__(files, ssl.TLSVersion.TLSv1_2, b"TLS_AES_256_GCM_SHA384")
        options = ssl.OP_CIPHER_SERVER_PREFERENCE | ssl.OP_NO_RENEGOTIATION | ssl.OP_NO_TICKET
        libssl.SSL_CTX_set_options(self.pointer, options)
        libssl.SSL_CTX_ctrl(self.pointer, _SSL_CTRL_SET_SESS_CACHE_MODE, False, None)
        _check_result(libssl.SSL_CTX_set_cipher_list(self.pointer, b"ECDHE+AESGCM:ECDHE+CHACHA20"))


class BioChain:
    """From `pointer` down: a buffer of one record, TLS, a large buffer, the socket. Or only the last two.

    The first read or write does the TLS handshake. `host` is the name that the server's certificate must
    have, or None on the server.
    """

    def __init__(self, descriptor: int, context: TlsContext | None, host: str | None) -> None:
        self.pointer = _check_result(libssl.BIO_new_socket(descriptor, False))
        self.session: int | None = None
        self._push_buffer(SOCKET_BUFFER_BYTES)
        if context:
            self._push_filter(libssl.BIO_new_ssl(context.pointer, host is not None))
            session = c_void_p()
            libssl.BIO_ctrl(self.pointer, _BIO_C_GET_SSL, 0, ctypes.byref(session))
            self.session = session.value
            self._push_buffer(RECORD_BYTES)
        self.free = weakref.finalize(self, libssl.BIO_free_all, self.pointer)
        self.free.atexit = False  # A daemon thread may still use the chain.
        if context and host is not None:
            parameters, name = libssl.SSL_get0_param(self.session), host.encode("idna")
            libssl.X509_VERIFY_PARAM_set_hostflags(parameters, _X509_CHECK_FLAG_NEVER_CHECK_SUBJECT)
            if not libssl.X509_VERIFY_PARAM_set1_ip_asc(parameters, name):
                _check_result(len(name) and libssl.X509_VERIFY_PARAM_set1_host(parameters, name, len(name)))

    def _push_buffer(self, size_bytes: int) -> None:
        self._push_filter(libssl.BIO_new(libssl.BIO_f_buffer()))
        _check_result(libssl.BIO_ctrl(self.pointer, BIO_C_SET_BUFF_SIZE, size_bytes, None))

    def _push_filter(self, bio: int | None) -> None:
        self.pointer = libssl.BIO_push(_check_result(bio), self.pointer)
