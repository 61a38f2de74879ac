"""Addresses that are not a coordinator's."""

import subprocess

import pytest

from harness import PATIENCE, seats, tool
from ledgerline import Client, Rejected, Unresolvable

SALE, LOOK = seats.add("A", "sold", 1), seats.get("A", "sold")


def test_a_store_node_among_the_urls_is_passed_over(cluster, monkeypatch):
    monkeypatch.setattr("random.randrange", lambda _: 0)

    def first_call(name, argument):
        with Client([cluster.nodes["seats-0a"]["http"], *cluster.urls], timeout=PATIENCE) as client:
            return getattr(client, name)(argument)

    sale = first_call("commit", SALE)
    assert first_call("resolve", sale.id) == first_call("lookup", sale.id) == sale
    assert first_call("read", LOOK).value == 1


def test_a_client_that_has_only_store_nodes_is_told_so(cluster):
    urls = [cluster.nodes[name]["http"] for name in ("seats-0a", "seats-0b")]
    with Client(urls, timeout=PATIENCE) as client:
        with pytest.raises(Rejected, match="store node"):
            client.commit(SALE)
        with pytest.raises(Unresolvable, match="store node"):
            client.resolve(client.new_id())


def test_an_authority_may_be_in_openssls_trusted_form(secure_cluster, tmp_path):
    env, trusted = secure_cluster.env, tmp_path / "trusted.crt"
    words = ["x509", "-in", env["LEDGERLINE_CA"], "-addtrust", "serverAuth", "-out", trusted]
    subprocess.run([tool("openssl"), *words], check=True)
    with Client(secure_cluster.urls, token=env["LEDGERLINE_TOKEN"], ca_file=trusted) as client:
        assert client.read_all() == []
