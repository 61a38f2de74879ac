"""What the Python client reads from a document is what it writes back."""

import json
import pickle
from decimal import Decimal

import httpx
import pytest

from harness import PATIENCE, orders
from ledgerline import Equals

NUMBERS = "19.5 19.90 1.000000000000000001 90071992547409.93 1E2 1e999 -0 -0.0 0.1e-999".split()


def post(cluster, path, body):
    return httpx.post(cluster.urls[0] + path, content=body, trust_env=False, timeout=PATIENCE).text


def stored(cluster):
    return post(cluster, "/v1/reads", json.dumps({"reads": [orders.get("ada", "1").json]}))


def test_every_number_survives_a_change_to_another_field(cluster, client):
    def ship(txn):
        order = pickle.loads(pickle.dumps(txn.read(orders.get("ada", "1")).value))
        assert [it.key for it in txn.read(orders.scan("ada", where=order)).items] == ["1"]
        txn.write(orders.put("ada", "1", order | {"state": "shipped"}, if_=Equals(order)))

    totals = f"[{','.join([*NUMBERS, '7' * 5000])}]"
    put = json.dumps({"ops": [orders.put("ada", "1", {"totals": "?"}).json]})
    assert "committed" in post(cluster, "/v1/transactions", put.replace('"?"', totals))
    client.transact(ship)
    assert f'{{"state":"shipped","totals":{totals}}}' in stored(cluster)


def test_sums_can_be_exact_and_other_values_are_written_as_the_json_module_does(cluster, client):
    client.commit(orders.put("ada", "1", Decimal("90071992547409.93")))
    total = client.read(orders.get("ada", "1")).value
    client.commit(orders.put("ada", "1", Decimal(str(total)) + Decimal("0.01")))
    assert '"body":90071992547409.94' in stored(cluster)

    odd = {1: (True, None, 0.1, 1e22), None: 'é"\n', 2.5: {}, False: -3}
    client.commit(orders.put("ada", "1", odd))
    assert client.read(orders.get("ada", "1")).value == json.loads(json.dumps(odd))
    for value in [float("nan"), Decimal("inf"), {(): 1}, b""]:
        with pytest.raises((ValueError, TypeError)):
            client.commit(orders.put("ada", "1", value))


def test_an_operation_has_the_document_as_it_was_when_it_was_made(client):
    def number_them(txn):
        order = {}
        for order["number"] in (1, 2):
            txn.write(orders.put("ada", str(order["number"]), order))

    client.transact(number_them)
    assert [it.value["number"] for it in client.scan(orders.scan("ada"))] == [1, 2]
