"""How a program that runs for ever connects to the primary."""

import time
from typing import Any

import psycopg
from psycopg.abc import PQGen
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from psycopg.pq import PGconn, Ping

DEFAULTS: dict[str, Any] = {
    # `read-write` would refuse a primary whose transactions are read-only by default.
    "target_session_attrs": "primary",
    "connect_timeout": 2,
    # These show that a server has forgotten the connection, as after a power cut.
    "keepalives_idle": 1,
    "keepalives_interval": 1,
}
# A silent server is pinged after the first, and has the second to answer.
SILENCE_S, PING_S = 5.0, 10


class Watched(psycopg.Connection[Any]):
    """Gives up on a silent server. Keepalives would not do: a hung server's kernel answers them."""

    patience_s: float | None = None

    def wait(self, gen: PQGen[Any], *arguments: Any, **options: Any) -> Any:
        return super().wait(self._watching(gen), *arguments, **options)

    def _watching(self, work: PQGen[Any]) -> PQGen[Any]:
        """psycopg wakes this ten times a second, even if the socket is not ready."""
        try:
            wanted, heard = next(work), time.monotonic()
            while True:
                if ready := (yield wanted):
                    heard = time.monotonic()
                elif time.monotonic() - heard > (self.patience_s or SILENCE_S):
                    if self.patience_s or not self._is_server_up():
                        self.pgconn.finish()
                        raise psycopg.OperationalError("the server does not answer")
                    heard = time.monotonic()
                wanted = work.send(ready)
        except StopIteration as end:
            return end.value

    def _is_server_up(self) -> bool:
        info = self.info
        address: dict[str, Any] = {"host": info.host, "hostaddr": info.hostaddr, "port": info.port}
        ping = make_conninfo(info.dsn, **address, connect_timeout=PING_S)
        return PGconn.ping(ping.encode()) != Ping.NO_RESPONSE


def connect(dsn: str, name: str, *, patience_s: float | None = None) -> psycopg.Connection[Any]:
    """A connection in auto-commit mode, which gives text as `str` in a database of any encoding.

    A statement raises `OperationalError` once the server has been silent for `patience_s`. Without
    that it may take any time, as long as the server answers others.
    """
    options: dict[str, Any] = DEFAULTS | {"application_name": name} | conninfo_to_dict(dsn)
    options["client_encoding"] = "utf8"
    connection = Watched.connect(autocommit=True, **options)
    connection.patience_s = patience_s
    return connection
