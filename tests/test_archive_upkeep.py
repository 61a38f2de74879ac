"""Backups on a machine whose clock, file system or S3 is not as usual."""

import os
import socket
import ssl
import subprocess
import time

from harness import BINARY, PATIENCE, ROOT, running, seats, tool
from known_issues import StillBroken, known_issue
from saved.cluster import FALSE_WALL_CLOCK


def test_pruning_goes_by_the_clusters_dates(cluster, client, tmp_path):
    def run(*words, **env):
        subprocess.run([BINARY, *words], env=cluster.env | env, check=True)

    tool("faketime")
    place, date = tmp_path / "archive", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    for seat in "12":
        client.commit(seats.put("gala", seat, "ann"))
        run(
            "backup",
            "--to",
            place,
            FAKETIME="-1h",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
            **FALSE_WALL_CLOCK,
        )
    for before, bases in [(date, 2), ("2999-01-01T00:00:00Z", 1)]:
        run("archive", "prune", place, "--before", before)
        assert len(list((place / "bases").iterdir())) == bases


@known_issue("revocations-grow-an-archive")
def test_pruning_frees_what_revoked_tokens_have_added(secure_cluster, tmp_path):
    def run(*words):
        env = secure_cluster.env
        return subprocess.run([BINARY, *words], env=env, capture_output=True, text=True, check=True)

    place, counts = tmp_path / "archive", []
    for _ in range(4):
        id = run("token", "create", "--app", "shop", "read:seats").stderr.split()[-1].rstrip(":")
        run("token", "revoke", id)
        run("backup", "--to", place)
        run("archive", "prune", place, "--before", "2999-01-01T00:00:00Z")
        assert len(list((place / "bases").iterdir())) == 1
        counts.append(len(list((place / "layouts").iterdir())))
    # One base may need the layouts from before and after a revocation.
    if counts[-1] > counts[0] + 2:
        raise StillBroken(f"with one base left each time, it has {counts} files of layouts")


def test_a_backup_needs_no_hard_links(cluster, tmp_path):
    trace = [tool("strace"), "-f", "-o", "/dev/null", "-e", "trace=link,linkat"]
    trace += ["-e", "inject=link,linkat:error=EPERM"]
    subprocess.run(
        [*trace, BINARY, "backup", "--to", tmp_path / "usb"], env=cluster.env, check=True
    )


def test_s3_is_trusted_by_its_bundle_and_a_read_that_stalls_is_tried_again(tmp_path):
    def certify(name, *options):
        line = [
            tool("openssl"),
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            f"/CN={name}",
        ]
        line += ["-keyout", f"{name}.key", "-out", f"{name}.crt", *options]
        subprocess.run(line, cwd=tmp_path, check=True, capture_output=True)

    certify("own")
    leaf = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    certify("s3", "-CA", "own.crt", "-CAkey", "own.key", *leaf)
    certify("other")
    joined = "\ufeff".join((tmp_path / f"{it}.crt").read_text() for it in ("other", "own"))
    (tmp_path / "bundle.crt").write_text(joined, "utf-16")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "s3.crt", tmp_path / "s3.key")
    with tls.wrap_socket(socket.create_server(("127.0.0.1", 0)), server_side=True) as server:
        server.settimeout(15 + PATIENCE)
        env = {
            "AWS_ENDPOINT_URL": f"https://127.0.0.1:{server.getsockname()[1]}",
            "AWS_CA_BUNDLE": str(tmp_path / "bundle.crt"),
            "AWS_ACCESS_KEY_ID": "made-up",
            "AWS_SECRET_ACCESS_KEY": "not-a-secret",
        }
        with running([BINARY, "archive", "verify", "s3://vault/shop"], env=env):
            with server.accept()[0] as first, server.accept()[0] as second:
                assert first.recv(24) == second.recv(24) == b"GET /vault/shop/identity"


def test_writes_have_checksums_and_reads_outlast_many_breaks(cluster, client, monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "testing/defects")
    import mock_s3

    class Strict(mock_s3.Handler):
        def work(self, key, query, body):
            if self.command == "PUT" and "x-amz-checksum-sha256" not in self.headers:
                return 400, b"<Error><Code>InvalidRequest</Code></Error>", {}
            status, content, headers = super().work(key, query, body)
            if len(content) > 10_000:
                breaks.append(key)
                self.close_connection = True
            return status, content[:10_000], {"Content-Length": len(content)} | headers

    # The library's own tries end after ten.
    client.commit(seats.put("gala", "map", os.urandom(120_000).hex()))
    breaks, place = [], "s3://vault/shop"
    with mock_s3.S3() as s3:
        s3.server.RequestHandlerClass = type("Own", (Strict,), {"s3": s3})
        for words in (["backup", "--to", place], ["archive", "verify", place]):
            own = {name: it for name, it in cluster.env.items() if name.startswith("LEDGERLINE_")}
            subprocess.run([BINARY, *words], env=own | s3.environment, check=True)
    assert max(map(breaks.count, breaks)) > 11
