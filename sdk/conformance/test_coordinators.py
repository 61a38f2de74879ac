"""Whom a client calls, when that is not just whom it was given."""

import re
import shutil
import socket
import subprocess
from contextlib import ExitStack, closing
from functools import partial
from itertools import product
from urllib.parse import urlsplit

import grpc
import httpx
import pytest

from drivers import BUILD_TOOLS, COMMANDS, driving
from harness import BINARY, PATIENCE, dev, eventually, running, seats, tool
from steps import add
from streams import pb, services
from wires import Wires


def test_a_store_node_among_the_urls_is_passed_over(language, cluster, auditor, name):
    if language == "rust":
        pytest.skip("it takes the coordinators from the cluster file")
    stores = [it["http"] for it in cluster.nodes.values() if it["role"] == "store"]
    start = auditor.read_all().snapshot
    with driving(language, cluster, URLS=",".join([*stores[:3], cluster.urls[0]])) as driver:
        ids = [driver.commit(add(name, "n", 1))["id"] for _ in range(5)]
        assert driver.call("resolve", id=ids[0])["outcome"] == "committed"
        heard = driver.call("changes", snapshot=start, id=ids[-1])
    assert heard == {"results": [[id, 1] for id in ids]}


def test_a_names_silent_addresses_are_passed_over(language, cluster, name, tmp_path):
    addresses = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    (tmp_path / "hosts").write_text("".join(f"{it} localhost\n" for it in addresses))
    script = 'mount --bind "$0" /etc/hosts && exec "$@"'
    prefix = [tool("unshare"), "--map-root-user", "--mount", "sh", "-c", script, tmp_path / "hosts"]
    with ExitStack() as stack:
        wires = stack.enter_context(closing(Wires(cluster.urls, addresses[-1])))
        for port, silent in product((urlsplit(it).port for it in wires.urls), addresses[:-1]):
            # Once its queue is full, a listener drops new connections without a word.
            stack.enter_context(socket.create_server((silent, port), backlog=0))
            stack.enter_context(socket.create_connection((silent, port)))
        urls = [it.replace(addresses[-1], "localhost") for it in wires.urls]
        with driving(language, cluster, urls, prefix) as driver:
            assert driver.commit(add(name, "n", 1), timeout_ms=10_000)["outcome"] == "committed"


def test_clients_in_use_outlast_all_the_coordinators_that_they_were_given(tmp_path):
    """They share one cluster, to save time. None is given the added hosts' authorities."""
    languages = [it for it in COMMANDS if it not in BUILD_TOOLS or shutil.which(BUILD_TOOLS[it])]
    with dev(tmp_path / "cluster", "--secure") as cluster, ExitStack() as stack:
        env = cluster.env | {"LEDGERLINE_RUNTIME_DIR": str(cluster.directory)}
        drivers = {it: stack.enter_context(driving(it, cluster)) for it in languages}

        def read():
            for language, driver in drivers.items():
                # Python's driver has a client for each timeout, so all calls must have the same.
                assert driver.read() == [], language

        read()
        for host in ("127.0.0.71", "127.0.0.72", "127.0.0.73"):
            # No outgoing connection takes a port of this address meanwhile.
            with socket.create_server((host, 0)) as free:
                port = str(free.getsockname()[1])
            words = [BINARY, "host", "add", host, "--coordinators", "1", "--base-port", port]
            added = re.findall(r"coordinator-\d+", subprocess.check_output(words, env=env).decode())
            data = cluster.directory / "data" / added[0]
            words = [BINARY, "node", "--name", added[0], "--data-dir", data]
            stack.enter_context(running(words, env=env))

        def is_removed(name):
            """It is refused until the catalog has heard from the new nodes."""
            with running([BINARY, "host", "remove", name], env=env) as removal:
                eventually("the removal", lambda: read() or removal.poll() is not None)
                return removal.returncode == 0

        for number in range(3):
            eventually("a removal to be taken", partial(is_removed, f"coordinator-{number}"))
        eventually("their exit", lambda: not any(map(listens, cluster.urls)))
        read()
        for driver in drivers.values():
            start, sale = (driver.commit(add("A", "n", 1)) for _ in range(2))
            heard = driver.call("changes", snapshot=start["timestamp"], id=sale["id"])
            assert heard == {"results": [[sale["id"], 1]]}


def listens(url):
    with socket.socket() as probe:
        return probe.connect_ex((urlsplit(url).hostname, urlsplit(url).port)) == 0


def test_a_call_that_was_meant_for_another_cluster_is_turned_away(cluster, auditor, name):
    url, sale = cluster.urls[0], {"ops": [seats.add(name, "n", 1).json]}
    with httpx.Client(base_url=url, trust_env=False, timeout=PATIENCE) as http:
        ours = http.get("/v1/coordinators").json()["cluster"]
        for expected, status in [("another", 503), (ours, 200)]:
            headers = {"Expected-Cluster": expected}
            assert http.post("/v1/transactions", json=sale, headers=headers).status_code == status
    assert auditor.read(seats.get(name, "n")).value == 1
    with grpc.insecure_channel(url.split("//")[1], [("grpc.enable_http_proxy", 0)]) as channel:
        read = services.LedgerlineStub(channel).Read
        read(pb.ReadRequest(), metadata=[("expected-cluster", ours)])
        with pytest.raises(grpc.RpcError, match="UNAVAILABLE"):
            read(pb.ReadRequest(), metadata=[("expected-cluster", "another")])
