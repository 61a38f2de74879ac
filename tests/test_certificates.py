"""Whom clients trust, and what is said when a certificate is not good."""

import asyncio
import os
import re
import ssl
import subprocess
import time

import httpx
import pytest

from harness import eventually, running, seats, tool
from ledgerline import AsyncClient, Client, Unavailable
from ledgerline._tls import trusting
from saved.cluster import FALSE_WALL_CLOCK

SALE = seats.put("A", "1", "ann")


def credentials(cluster):
    keys = cluster.directory / "keys"
    return {
        "token": (keys / "root.token").read_text(),
        "ca_file": keys / "nodes-ca.crt",
        "timeout": 2,
    }


def test_a_store_node_does_not_pass_for_a_coordinator_on_its_host(secure_cluster):
    url = secure_cluster.nodes["orders-0a"]["http"]

    def sell():
        with Client(url, **credentials(secure_cluster)) as client:
            client.commit(SALE)

    async def sell_async():
        async with AsyncClient(url, **credentials(secure_cluster)) as client:
            await client.commit(SALE)

    for attempt in (sell, lambda: asyncio.run(sell_async())):
        with pytest.raises(Unavailable, match="orders-0a, which is not a coordinator"):
            attempt()


def test_an_intermediate_authority_is_trusted_as_nodes_trust_it():
    assert trusting(None).verify_flags & ssl.VERIFY_X509_PARTIAL_CHAIN


def test_the_end_of_each_certificate_is_exported_and_warned_of(secure_cluster, tmp_path):
    node, given = secure_cluster.nodes["orders-0a"], credentials(secure_cluster)
    token = (given["ca_file"].parent / "metrics.token").read_text().strip()
    page = httpx.get(
        f"{node['http']}/metrics",
        headers={"Authorization": f"Bearer {token}"},
        verify=ssl.create_default_context(cafile=given["ca_file"]),
    ).text
    ends = dict(re.findall(r'expiry_timestamp_seconds\{certificate="(\w+)".* (\d+)', page))
    days = {whose: round((int(end) - time.time()) / 86400) for whose, end in ends.items()}
    assert days == {"node": 3650, "authority": 3650}

    secure_cluster.kill("orders-0a")
    command = [*node["command"], "--exit-with-stdin"]
    env, log = (
        os.environ | {"LEDGERLINE_RUNTIME_DIR": str(secure_cluster.directory)},
        tmp_path / "log",
    )
    tool("faketime")
    env |= FALSE_WALL_CLOCK | {"FAKETIME": "+3640d"}
    with log.open("w") as file, running(command, stdin=subprocess.PIPE, stderr=file, env=env):
        eventually("two warnings", lambda: log.read_text().count("certificate expires soon") >= 2)


def test_a_certificate_that_expires_under_a_running_node_is_logged(secure_cluster, tmp_path):
    shift, log = tmp_path / "shift", tmp_path / "log"
    shift.write_text("+0")
    env = os.environ | {
        "LEDGERLINE_RUNTIME_DIR": str(secure_cluster.directory),
        **FALSE_WALL_CLOCK,
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_TIMESTAMP_FILE": str(shift),
    }
    tool("faketime")
    command = [*secure_cluster.nodes["orders-0a"]["command"], "--exit-with-stdin"]
    secure_cluster.kill("orders-0a")
    with log.open("w") as file, running(command, stdin=subprocess.PIPE, stderr=file, env=env):
        eventually("its start", lambda: "started" in log.read_text())
        assert "certificate" not in log.read_text()
        (tmp_path / "later").write_text("+3660d")
        (tmp_path / "later").rename(shift)
        eventually("two errors", lambda: log.read_text().count("certificate has expired") >= 2)
