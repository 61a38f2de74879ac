"""The settings in docs/proxies.md, in a real nginx and a real HAProxy."""

import re
import shutil
import socket
import ssl
import subprocess
from contextlib import suppress

import httpx
import pytest

from harness import PATIENCE, ROOT, eventually, running, seats, tool
from ledgerline import Client

NGINX = """daemon off; master_process off; pid nginx.pid; events {}
http { access_log off; %s
%s }"""
COMMANDS = {
    "nginx": ["-p", ".", "-e", "stderr", "-c", "proxy.conf"],
    "haproxy": ["-db", "-n", "100", "-f", "proxy.conf"],
}


def settings(name, cluster, address):
    text = re.search(rf"```{name}\n(.*?)```", (ROOT / "docs/proxies.md").read_text(), re.S)[1]
    id = re.search(r'^id = "(.*)"', (cluster.directory / "cluster.toml").read_text(), re.M)[1]
    for number, url in enumerate(cluster.urls, 1):
        text = text.replace(f"db{number}:7401", url.removeprefix("https://"))
    text = text.replace("CLUSTER-ID", id).replace("0.0.0.0:7443", address)
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    scratch = " ".join(f"{kind}_temp_path scratch;" for kind in kinds)
    return NGINX % (scratch, text) if name == "nginx" else text


def field(number, payload):
    """A field of a protocol buffer. Its length is padded to three bytes."""
    size = len(payload)
    return bytes([number << 3 | 2, size & 127 | 128, size >> 7 & 127 | 128, size >> 14]) + payload


def stream_through(url, token, certificate):
    """Sends 2 MB of lookups on one gRPC stream, and returns its trailers and replies."""
    calls = field(1, b"\x08\x01" + field(5, field(1, b"x" * 100_000)))
    command = [tool("curl"), "-sSi", "--http2", "--noproxy", "*", "--cacert", certificate]
    for header in (
        "Content-Type: application/grpc",
        "TE: trailers",
        f"Authorization: Bearer {token}",
    ):
        command += ["-H", header]
    command += ["--data-binary", "@-", f"{url}/ledgerline.v1.Ledgerline/Stream"]
    sent = (b"\0" + len(calls).to_bytes(4, "big") + calls) * 20
    return subprocess.check_output(command, input=sent, timeout=PATIENCE)


@pytest.mark.parametrize("name", COMMANDS)
def test_a_proxy_carries_large_requests_and_streams_and_passes_a_dead_coordinator(
    name, secure_cluster, tmp_path
):
    keys, certificate = secure_cluster.directory / "keys", tmp_path / "proxy.pem"
    token = (keys / "root.token").read_text().strip()
    shutil.copy(keys / "ca.crt", tmp_path)
    request = "req -x509 -newkey rsa:2048 -nodes -keyout - -subj /CN=proxy -addext"
    command = [tool("openssl"), *request.split(), "subjectAltName=IP:127.0.0.1"]
    certificate.write_bytes(subprocess.check_output(command))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    (tmp_path / "proxy.conf").write_text(settings(name, secure_cluster, address))
    url, tls = f"https://{address}", ssl.create_default_context(cafile=certificate)

    def health():
        with suppress(httpx.ConnectError):
            return httpx.get(f"{url}/healthz", verify=tls, timeout=PATIENCE).status_code

    with (
        running([tool(name, f"/usr/sbin/{name}"), *COMMANDS[name]], cwd=tmp_path),
        Client(url, token=token, ca_file=certificate, timeout=PATIENCE) as client,
    ):
        eventually("the proxy", lambda: health() == 200)
        client.commit(*(seats.put("A", str(key), "x" * 200_000) for key in range(10)))
        answer = stream_through(url, token, certificate)
        assert b"grpc-status: 0" in answer and answer.count(b"\x08\x01") >= 20

        secure_cluster.kill("coordinator-1")
        client.commit(seats.put("A", "1", "ann"))
        assert [health() for _ in range(6)] == [200] * 6


def test_nginx_reaches_a_cluster_without_tls_under_the_documented_host(cluster, tmp_path):
    advice = re.search(r"without TLS.*", (ROOT / "docs/proxies.md").read_text())[0]
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    text = settings("nginx", cluster, address).replace("server http://", "server ")
    text = re.sub(r" ssl http2|.*ssl_.*", "", text).replace("s://", "://")
    text = re.sub(r"proxy_set_header Host [^;]*", re.search(r"`(proxy_.*?)`", advice)[1], text)
    (tmp_path / "proxy.conf").write_text(text)

    def health():
        with suppress(httpx.ConnectError):
            url = f"http://{address}/healthz"
            return httpx.get(url, headers={"Host": "shop.example"}, timeout=PATIENCE).status_code

    with running([tool("nginx", "/usr/sbin/nginx"), *COMMANDS["nginx"]], cwd=tmp_path):
        assert eventually("the proxy", health) == 200
