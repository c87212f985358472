"""The TLS arguments of a client, and their environment variables."""

import os
from typing import TypedDict


class TlsOptions(TypedDict):
    """None selects the default. A process that unpickles a client then uses its own variable."""

    tls: str | None
    tls_ca_file: str | None
    tls_server_name: str | None


def resolve_tls_options(
    tls: str | None, tls_ca_file: str | os.PathLike[str] | None, tls_server_name: str | None
) -> TlsOptions:
    for name, value in ("tls", tls), ("tls_server_name", tls_server_name):
        if not isinstance(value, str | None):
            raise TypeError(f"{name} must be a str, not {value!r}")
    ca_file = tls_ca_file or os.environ.get("STRIPECACHE_TLS_CA_FILE")
    return {
        "tls": tls or os.environ.get("STRIPECACHE_TLS") or None,
        "tls_ca_file": os.path.abspath(ca_file) if ca_file else None,
        "tls_server_name": tls_server_name or os.environ.get("STRIPECACHE_TLS_SERVER_NAME") or None,
    }
