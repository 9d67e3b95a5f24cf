"""The cluster's certificate authority and the TLS contexts of a node."""

import contextlib
import ipaddress
import itertools
import ssl
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from fnmatch import fnmatch
from pathlib import Path
from typing import Any, Generic, NamedTuple, TypeVar

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from fedkin.cluster.config import NodeConfig, TlsFiles
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import SHORTAGE_ERRORS

CA_VALIDITY = timedelta(days=20 * 365)
NODE_VALIDITY = timedelta(days=820)
"""With the margin for clock skew, this stays below the 825 days that Apple's systems accept."""
EXPIRY_INTERVAL = timedelta(days=7)
"""Between the expiry times of two nodes, so that a forgotten renewal takes out one node before a quorum."""
_CLOCK_SKEW_MARGIN = timedelta(days=2)
_NOT_YET_VALID_CODE = 9
"""OpenSSL's X509_V_ERR_CERT_NOT_YET_VALID."""

ContextT = TypeVar("ContextT")
_PrivateKey = ec.EllipticCurvePrivateKey | rsa.RSAPrivateKey


@dataclass(frozen=True, repr=False)
class KeyPair:
    """A certificate, followed by its issuers if any, and its private key, both as PEM text."""

    certificate: str
    key: str


def create_authority(cluster_id: str, key: ec.EllipticCurvePrivateKey | None = None) -> KeyPair:
    key = key or ec.generate_private_key(ec.SECP256R1())
    name = _create_name(f"fedkin CA {cluster_id}")
    builder = _create_builder(name, name, key, CA_VALIDITY, is_authority=True)
    return _encode_key_pair([builder.sign(key, hashes.SHA256())], key)


def issue_certificate(
    authority: KeyPair, node_index: int, host_names: Sequence[str], validity: timedelta | None = None
) -> KeyPair:
    """Issue a node's certificate, which it presents both as a server and as a client of its peers."""
    chain, issuer_key = _parse_authority(authority)
    issuer = chain[0]
    key = ec.generate_private_key(ec.SECP256R1())
    purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    alternative_names = [_create_alternative_name(host) for host in dict.fromkeys(host_names)]
    name = _create_name(f"fedkin node {node_index}")
    validity = (validity or NODE_VALIDITY) - node_index * EXPIRY_INTERVAL
    builder = (
        _create_builder(name, issuer.subject, key, validity, is_authority=False)
        .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
        .add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier(_get_key_identifier(issuer), None, None), False)
    )
    return _encode_key_pair([builder.sign(issuer_key, hashes.SHA256()), *chain[:-1]], key)


def read_authority(certificate_path: Path, key_path: Path) -> KeyPair:
    """Read an existing CA. Other blocks in the certificate file, such as a private key, are dropped."""
    try:
        authority = KeyPair(certificate_path.read_text(), key_path.read_text())
    except (OSError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"cannot read {certificate_path} and {key_path} as PEM: {error}") from error
    chain, key = _parse_authority(authority)
    for certificate, issuer in itertools.pairwise([*chain, chain[-1]]):
        description = f"{certificate.subject.rfc4514_string()!r} in {certificate_path}"
        values = [extension.value for extension in certificate.extensions]
        if not any(isinstance(value, x509.BasicConstraints) and value.ca for value in values) or any(
            isinstance(value, x509.KeyUsage) and not value.key_cert_sign for value in values
        ):
            raise ConfigurationError(f"{description} is not a CA certificate")
        if (expiry_time := certificate.not_valid_after_utc) <= datetime.now(UTC):
            raise ConfigurationError(f"{description} expired on {expiry_time:%Y-%m-%d}")
        if not _is_issued_by(certificate, issuer):
            raise ConfigurationError(
                f"{description} must be followed by its issuer, up to the self-signed root"
            )
    return _encode_key_pair(chain, key)


def verify_issuance(authority: KeyPair, host_names: Sequence[str]) -> None:
    """Raise `ConfigurationError` if nodes would reject a certificate for `host_names`, as by a constraint."""
    key_pair = issue_certificate(authority, 0, host_names, timedelta(minutes=1))
    contexts = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    with tempfile.NamedTemporaryFile("w") as file:  # `ssl` loads a key only from a file.
        print(key_pair.certificate, key_pair.key, sep="", file=file, flush=True)
        for context in contexts:
            context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
            context.load_verify_locations(cadata=authority.certificate)
            context.load_cert_chain(file.name)
    requests, replies = ssl.MemoryBIO(), ssl.MemoryBIO()
    client, server = contexts[0].wrap_bio(replies, requests), contexts[1].wrap_bio(requests, replies, True)
    try:
        for end in (client, server) * 3:
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
    except ssl.SSLCertVerificationError as error:
        if error.verify_code == _NOT_YET_VALID_CODE:  # This machine's clock may be behind the nodes'.
            return
        raise ConfigurationError(
            f"the CA cannot issue a valid server and client certificate for {', '.join(host_names)}: "
            f"{error.verify_message}. Check the name constraints, key usage and expiry of its chain"
        ) from error


def _parse_authority(authority: KeyPair) -> tuple[list[x509.Certificate], _PrivateKey]:
    try:
        chain = x509.load_pem_x509_certificates(authority.certificate.encode())
        key = serialization.load_pem_private_key(authority.key.encode(), password=None)
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise ConfigurationError(
            f"a CA needs a PEM certificate and an unencrypted PEM key: {error}"
        ) from error
    if not isinstance(key, _PrivateKey):
        raise ConfigurationError("the CA key must be an RSA or ECDSA key")
    if key.public_key() != chain[0].public_key():
        raise ConfigurationError("the CA key does not belong to the CA certificate")
    return chain, key


def _get_key_identifier(certificate: x509.Certificate) -> bytes:
    try:
        return certificate.extensions.get_extension_for_class(x509.SubjectKeyIdentifier).value.digest
    except x509.ExtensionNotFound:
        return x509.SubjectKeyIdentifier.from_public_key(certificate.public_key()).digest


def get_host_names(certificate: str) -> list[str]:
    """Return the DNS names and IP addresses for which a PEM `certificate` is valid."""
    extensions = x509.load_pem_x509_certificate(certificate.encode()).extensions
    return [str(name.value) for name in extensions.get_extension_for_class(x509.SubjectAlternativeName).value]


def get_cluster_host_name(config: NodeConfig) -> str:
    """Return the name that tells a cluster's certificates from all others of the same CA."""
    return f"cluster-{config.cluster_id}.invalid"


def read_expiry_time(path: str) -> datetime:
    """Return the earliest expiry time of the certificates in `path`."""
    try:
        return min(
            each.not_valid_after_utc for each in x509.load_pem_x509_certificates(Path(path).read_bytes())
        )
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"cannot load the certificate {path}: {error}") from error


class _FileContents(NamedTuple):
    authorities: str
    certificate: str
    key: str


class ContextLoader(Generic[ContextT]):
    """Gives each new connection the files that are on disk now, as etcd does.

    Otherwise a node that restarts with a renewed certificate could not reach peers whose own have expired.
    A context cannot be changed while other threads use it, so a renewal creates another one.
    """

    def __init__(self, config: NodeConfig, create_context: Callable[[TlsFiles], ContextT]) -> None:
        assert config.certificate_files
        self.rejection = ""
        """Why the files on disk are no renewal of the loaded ones, which stay in use, or empty."""
        self._files, self._create_context = config.certificate_files, create_context
        self._host = config.member.host
        try:
            self._contents = self._read_files()
            self._checked_contents: _FileContents | None = self._contents
            self._context = self._create_context(self._files)
        except OSError as error:
            raise ConfigurationError(f"cannot load {self._files}: {error}") from error

    def get_context(self) -> ContextT:
        try:
            if (contents := self._read_files()) != self._checked_contents:
                rejection = _find_rejection(self._contents, contents, self._host)
                if not rejection and contents != self._contents:
                    ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(  # Verifies that the key matches.
                        self._files.certificate_file, self._files.key_file, password=""
                    )
                    context = self._create_context(self._files)
                    if contents != self._read_files():
                        return self._context
                    self._context, self._contents = context, contents
                self.rejection, self._checked_contents = rejection, contents
        except (OSError, ValueError, ConfigurationError, x509.ExtensionNotFound) as error:
            if getattr(error, "errno", None) not in SHORTAGE_ERRORS:
                self.rejection = f"the files are incomplete, or key_file does not match ({error})"
                self._checked_contents = None
        return self._context

    def _read_files(self) -> _FileContents:
        names = self._files.ca_file, self._files.certificate_file, self._files.key_file
        return _FileContents(*(Path(name).read_text(errors="replace") for name in names))


def _find_rejection(loaded: _FileContents, new: _FileContents, host: str) -> str:
    """Return why the peers or clients that accept `loaded` would reject `new`. Raises `ValueError`."""
    chain = x509.load_pem_x509_certificates(new.certificate.encode())
    for authorities in (loaded.authorities, new.authorities):
        issuers = x509.load_pem_x509_certificates(authorities.encode())
        if not any(itertools.starmap(_is_issued_by, itertools.product(chain, issuers))):
            return "certificate_file or ca_file belongs to another CA"
    loaded_names, names = (set(get_host_names(each.certificate)) for each in (loaded, new))
    # The name of `get_cluster_host_name` tells apart the clusters of one CA.
    if any(fnmatch(name, "cluster-*.invalid") for name in names ^ loaded_names):
        return "certificate_file belongs to another cluster"
    return f"certificate_file is not valid for {host}" if host in loaded_names - names else ""


def _is_issued_by(certificate: x509.Certificate, issuer: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(issuer)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True


def create_client_context(
    config: NodeConfig, *, alpn_protocols: Sequence[str], check_hostname: bool = True
) -> ssl.SSLContext | None:
    if config.certificate_files is None:
        return None
    return _ReloadingContext(ssl.PROTOCOL_TLS_CLIENT, config, check_hostname, alpn_protocols)


class _ReloadingContext(ssl.SSLContext):
    """A client context for libraries that take one. Its own settings are unused."""

    def __init__(
        self,
        protocol: ssl._SSLMethod,
        config: NodeConfig,
        check_hostname: bool,
        alpn_protocols: Sequence[str],
    ) -> None:
        self._should_check_hostname, self._alpn_protocols = check_hostname, alpn_protocols
        self._loader = ContextLoader(config, self._create_context)

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        return self._loader.get_context().wrap_socket(*arguments, **options)

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        return self._loader.get_context().wrap_bio(*arguments, **options)

    def _create_context(self, files: TlsFiles) -> ssl.SSLContext:
        context = ssl.SSLContext(self.protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_mode = ssl.CERT_REQUIRED
        context.check_hostname = self._should_check_hostname
        context.set_alpn_protocols(self._alpn_protocols)
        context.load_verify_locations(files.ca_file)
        context.load_cert_chain(files.certificate_file, files.key_file)
        return context


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _create_alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _create_builder(
    subject: x509.Name,
    issuer: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    validity: timedelta,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    usage = x509.KeyUsage(
        digital_signature=not is_authority,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW_MARGIN)
        .not_valid_after(now + validity)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None), True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _encode_key_pair(chain: Sequence[x509.Certificate], key: _PrivateKey) -> KeyPair:
    encoding = serialization.Encoding.PEM
    key_bytes = key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return KeyPair("".join(each.public_bytes(encoding).decode() for each in chain), key_bytes.decode())


def read_expiry_times(config: NodeConfig) -> dict[str, datetime]:
    if (files := config.certificate_files) is None:
        return {}
    return {"node": read_expiry_time(files.certificate_file), "ca": read_expiry_time(files.ca_file)}
