"""A real PostgreSQL for one test, with a standby, a pooler and a resolver if it wants them."""

import glob
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
from contextlib import contextmanager, suppress
from pathlib import Path

import httpx
import psycopg

from harness import eventually, running, tool

NOBODY = 65_534
# Neither server runs as root.
USER = None if os.geteuid() else NOBODY
_holders = []


def free_port():
    """It stays bound, so that no connection takes it while its server is down."""
    _holders.append(holder := socket.socket())
    # The server may listen there all the same, since this does not.
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return holder.getsockname()[1]


def connect(dsn):
    def attempt():
        with suppress(psycopg.OperationalError):
            return psycopg.connect(dsn, autocommit=True)

    return eventually("PostgreSQL to take connections", attempt)


class Database:
    def __init__(self, directory, settings):
        self.directory, self.port = Path(directory), free_port()
        self.dsn = f"postgresql://127.0.0.1:{self.port}/postgres?user=test"
        self._settings = {"max_prepared_transactions": 100, "fsync": "off"} | settings
        self._settings |= {"port": self.port, "listen_addresses": "127.0.0.1"}

    def command(self, name, *words, check=True):
        initdb = tool(*glob.glob("/usr/lib/postgresql/*/bin/initdb"), "initdb")
        line = [Path(initdb).with_name(name), "-D", "data", *words]
        subprocess.run(line, cwd=self.directory, user=USER, check=check, stdout=subprocess.DEVNULL)

    def start(self):
        options = " ".join(f"-c {name}={it}" for name, it in self._settings.items())
        self.command("pg_ctl", "-l", "log", "-o", f"-k {self.directory} {options}", "start")

    def crash(self):
        self.command("pg_ctl", "-m", "immediate", "stop", check=False)

    @contextmanager
    def hung(self):
        """Its kernel goes on answering."""
        first = (self.directory / "data/postmaster.pid").read_text().split()[0]

        def tell(number):
            os.kill(int(first), number)
            for pid in Path(f"/proc/{first}/task/{first}/children").read_text().split():
                with suppress(ProcessLookupError):
                    os.kill(int(pid), number)

        tell(signal.SIGSTOP)
        try:
            yield
        finally:
            tell(signal.SIGCONT)

    def run(self, statement, *parameters):
        """Returns the first column."""
        with connect(self.dsn) as connection:
            cursor = connection.execute(statement, parameters or None)
            return cursor.description and [row[0] for row in cursor]

    def abandon(self, cluster, app, id):
        """Leaves an order prepared, as a caller does that dies just afterwards."""
        env, token = cluster.env, cluster.env.get("LEDGERLINE_TOKEN")
        bearer = {"Authorization": f"Bearer {token}"} if token else {}
        trust = ssl.create_default_context(cafile=env.get("LEDGERLINE_CA"))
        told = httpx.get(f"{cluster.urls[0]}/v1/coordinators", headers=bearer, verify=trust).json()
        self.run(
            f"BEGIN; INSERT INTO ledgerline_ids VALUES ('{id}');"
            f"INSERT INTO orders VALUES ('{id}');"
            f"PREPARE TRANSACTION 'ledgerline:{told['cluster']}:{app}:{id}'"
        )

    def prepared(self):
        return self.run("SELECT gid FROM pg_prepared_xacts ORDER BY gid")


@contextmanager
def database(primary=None, encoding="UTF8", **settings):
    """With `primary`, this is a standby of that."""
    with tempfile.TemporaryDirectory() as directory:
        if USER:
            shutil.chown(directory, USER)
        it = Database(directory, settings)
        if primary:
            it.command("pg_basebackup", "-d", primary.dsn, "-R", "-c", "fast", "--no-sync")
        else:
            it.command("initdb", *f"-U test -A trust -E {encoding} --no-locale --no-sync".split())
        try:
            it.start()
            yield it
        finally:
            it.crash()


@contextmanager
def pooler(database, size):
    """Gives the DSNs of two pools in transaction mode."""
    port, directory = free_port(), database.directory
    server = f"host=127.0.0.1 port={database.port} dbname=postgres user=test"
    (directory / "pgbouncer.ini").write_text(
        f"[databases]\nwork = {server}\nfinish = {server}\n"
        f"[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
        f"auth_type = any\npool_mode = transaction\ndefault_pool_size = {size}\n"
        "ignore_startup_parameters = extra_float_digits\n"
    )
    command = [tool("pgbouncer", "/usr/sbin/pgbouncer"), "--quiet", "pgbouncer.ini"]
    with running(command, cwd=directory, user=USER):
        dsns = [f"postgresql://127.0.0.1:{port}/{it}?user=test" for it in ("work", "finish")]
        connect(dsns[0]).close()
        yield dsns


def resolver_command(dsn):
    return [sys.executable, "-m", "ledgerline.postgres", "resolve", dsn]


@contextmanager
def resolver(dsn, env):
    """Gives a function that returns what it has logged."""
    with tempfile.NamedTemporaryFile() as log:
        options = {"env": env, "stdout": subprocess.PIPE, "stderr": log}
        with running(resolver_command(dsn), **options) as process:
            assert process.stdout.readline() == b"ready\n", Path(log.name).read_text()
            yield Path(log.name).read_text
