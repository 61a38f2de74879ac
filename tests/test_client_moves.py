"""The Python client follows the address that it was given, when that passes to another cluster."""

import asyncio
import json
import time
from contextlib import suppress

import httpx
import pytest

from harness import seats
from known_issues import StillBroken, known_issue
from ledgerline import AsyncClient, Client, OutcomeUnknown

HOSTS = GIVEN, *LEARNT = ["given.invalid", "second.invalid", "third.invalid"]
# The learnt ones get calls only if a given coordinator has been removed.
URLS = [GIVEN, "removed.invalid"]


class Network:
    """Stands in for the coordinators. A host that has no cluster is down."""

    def __init__(self):
        self.clusters, self.starting, self.sales = dict.fromkeys(HOSTS, "old"), set(), []

    def send(self, request, **_):
        if not (cluster := self.clusters.get(host := request.url.host)):
            raise httpx.ConnectError("refused")
        if request.headers.get("Expected-Cluster", cluster) != cluster:
            return httpx.Response(503, json={"detail": "this node belongs to another cluster"})
        if request.url.path == "/v1/coordinators":
            told = {"cluster": cluster, "version": "1", "addresses": HOSTS, "authorities": ""}
            return httpx.Response(200, json=told)
        if host in self.starting:
            return httpx.Response(503, json={"detail": "no leader yet"})
        self.sales.append(cluster)
        sold = {"outcome": "committed", "id": json.loads(request.content)["id"], "timestamp": "1"}
        return httpx.Response(200, json=sold, headers={"ledgerline-layout": f"{cluster}-1"})

    async def send_async(self, request, **_):
        return self.send(request)


@pytest.fixture
def network(monkeypatch):
    network = Network()
    monkeypatch.setattr(httpx.Client, "send", network.send)
    monkeypatch.setattr(httpx.AsyncClient, "send", network.send_async)
    return network


@pytest.fixture(params=["threads", "asyncio"])
def sell(request, network):
    sale = seats.add("gala", "sold", 1)
    if request.param == "threads":
        with Client(URLS, timeout=2) as client:
            yield lambda: client.commit(sale)
    else:
        loop, client = asyncio.new_event_loop(), AsyncClient(URLS, timeout=2)
        yield lambda: loop.run_until_complete(client.commit(sale))
        loop.run_until_complete(client.__aexit__(None, None, None))
        loop.close()


def test_a_client_at_a_learnt_address_notices_that_the_given_one_has_moved(network, sell):
    sell()
    network.clusters[GIVEN] = None
    sell()
    time.sleep(0.3)
    network.clusters[GIVEN] = "new"
    sell()
    assert network.sales == ["old", "old", "new"]


def test_a_new_cluster_that_is_starting_is_not_left_for_the_old_one(network, sell):
    sell()
    network.clusters |= {GIVEN: "new", LEARNT[1]: "new"}
    network.starting.add(GIVEN)
    sell()
    assert network.sales == ["old", "new"]


def test_idle_connections_name_the_new_cluster(network, sell):
    for cluster in ("old", "new"):
        network.clusters = dict.fromkeys(HOSTS, cluster)
        for host in HOSTS:
            network.starting = set(HOSTS) - {host}
            sell()
    assert network.sales == 3 * ["old"] + 3 * ["new"]


@known_issue("successors-sell-in-the-old-cluster")
def test_nothing_is_sold_in_the_old_cluster_while_the_given_address_moves(network, sell):
    sell()
    network.clusters[GIVEN] = None
    with suppress(OutcomeUnknown):
        sell()
    if "old" in network.sales[1:]:
        raise StillBroken("it sold through an address that it was never given")
