"""How a client verifies a node's certificate."""

import ssl


def create_verifying_context(ca_certificate: str | None) -> ssl.SSLContext:
    """Trust the PEM text `ca_certificate` alone, or without it the system's authorities."""
    context = ssl.create_default_context(cadata=ca_certificate)
    if ca_certificate:
        # Python 3.13 sets this flag, and then rejects a CA without keyUsage, which `openssl req` creates.
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context
