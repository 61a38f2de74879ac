"""Whom the client trusts with its token.

Every node's certificate names its host, and a store node may share one with a coordinator. So after
the usual checks, and before anything is sent, the node's own name is checked too.
"""

import os
import re
import ssl
from pathlib import Path
from typing import Any

NODE = re.compile(r"([^.]+)\..*\.ledgerline\.internal", re.IGNORECASE)
COORDINATOR = re.compile(r"coordinator(-[0-9]+)?", re.IGNORECASE)


def authorities_in(ca_file: str | os.PathLike[str]) -> dict[str, str]:
    """As arguments for `ssl`."""
    # PEM is ASCII. This drops byte-order marks, and the zeros of UTF-16.
    pem = Path(ca_file).read_bytes().decode("ascii", "ignore").replace("\0", "")
    # OpenSSL reads this form only from a file.
    if "BEGIN TRUSTED CERTIFICATE" in pem:
        return {"cafile": os.path.abspath(ca_file)}
    # Empty data would mean the system's authorities.
    return {"cadata": pem + "\n"}


def trusting(given: dict[str, Any] | None, added: str = "") -> ssl.SSLContext:
    context = ssl.create_default_context(**(given or {}))
    if added:
        context.load_verify_locations(cadata=added)
    # The cluster's authority may be an intermediate one. This is the default from Python 3.13.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    context.sslsocket_class, context.sslobject_class = _Socket, _AsyncSession
    return context


def _refuse_store_node(certificate: dict[str, Any] | None) -> None:
    """A certificate that names no node at all is a proxy's."""
    names = (name for kind, name in (certificate or {}).get("subjectAltName", ()) if kind == "DNS")
    nodes = [found[1] for name in names if (found := NODE.fullmatch(name))]
    if nodes and not any(map(COORDINATOR.fullmatch, nodes)):
        problem = f"its certificate is for {nodes[0]}, which is not a coordinator"
        raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, problem)


class _Socket(ssl.SSLSocket):
    def do_handshake(self, block: bool = False) -> None:
        super().do_handshake(block)
        _refuse_store_node(self.getpeercert())


class _AsyncSession(ssl.SSLObject):
    def do_handshake(self) -> None:
        super().do_handshake()
        _refuse_store_node(self.getpeercert())
