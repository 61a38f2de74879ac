"""What only Java's runtime can get wrong."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from drivers import COMMANDS, driving
from harness import PATIENCE, eventually, running, tool
from streams import StreamRelay
from test_security import blames_the_certificate


@pytest.fixture(autouse=True)
def built():
    tool("mvn")


@pytest.mark.parametrize("mishap", ["caller-runs", "executor-waits", "no-memory"])
def test_the_client_still_reconnects_after(mishap, cluster, wires):
    java, *class_path, _ = COMMANDS["java"]
    command = [java, "-Xmx64m", "-XX:+UseSerialGC", *class_path, "conformance.Mishaps", mishap]
    env, pipe = cluster.env | {"LEDGERLINE_URLS": ",".join(wires.urls)}, subprocess.PIPE
    with (
        ThreadPoolExecutor() as pool,
        running(command, env=env, stdin=pipe, stdout=pipe, text=True) as program,
    ):
        assert pool.submit(program.stdout.readline).result(PATIENCE) == "ready\n"
        wires.mend()
        assert program.communicate("\n", PATIENCE)[0] == "committed\n"


@pytest.mark.parametrize(
    "host, is_named", [("db_2", True), ("db3.example.", True), ("db_4", False)]
)
def test_a_host_may_have_any_name_that_its_certificate_has(
    host, is_named, cluster, tmp_path, monkeypatch
):
    words = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=db -keyout key"
    words += " -out crt -config /dev/null -addext subjectAltName=DNS:db_2,DNS:db3.example."
    subprocess.run([tool("openssl"), *words.split()], cwd=tmp_path, check=True)
    (tmp_path / "hosts").write_text(f"127.0.0.1 {host}\n")
    monkeypatch.setitem(cluster.env, "JAVA_TOOL_OPTIONS", f"-Djdk.net.hosts.file={tmp_path}/hosts")
    key_and_chain = [(tmp_path / name).read_bytes() for name in ("key", "crt")]
    with closing(StreamRelay(cluster.urls[0], key_and_chain)) as relay:
        url = relay.url.replace("localhost", host)
        with driving("java", cluster, URLS=url, CA=f"{tmp_path}/crt") as driver:
            if is_named:
                assert driver.read() == []
            else:
                eventually("the certificate's error", lambda: blames_the_certificate(driver))
