"""Reads that would find nothing because they ask the wrong thing."""

import json
import subprocess

import httpx
import pytest

from harness import BINARY, PATIENCE, orders, payments, seats
from ledgerline import Rejected

ORDER = {"card": {"ref": "x"}, "total": 7}
MISTAKES = {
    "reads[0].where": orders.scan("ann", where={"card.ref": "x"}),
    "reads[0].account": payments.entries("anne"),
    "reads[0].after": payments.entries("ann", after="1799547568000000"),
}


@pytest.mark.parametrize("field", MISTAKES)
def test_a_mistake_is_named_to_a_command_and_within_a_transaction(cluster, client, field):
    client.commit(orders.put("ann", "1", ORDER), payments.open("ann"))
    body, words = json.dumps({"reads": [MISTAKES[field].json]}), [BINARY, "read", "--file", "-"]
    done = subprocess.run(words, input=body, env=cluster.env, text=True, capture_output=True)
    assert done.returncode == 1 and field in done.stderr, done

    def sell_if_none(txn):
        if not txn.read(MISTAKES[field]).items:
            txn.write(seats.put("gala", "1", "ann"))

    with pytest.raises(Rejected) as refusal:
        client.transact(sell_if_none)
    assert refusal.value.field == field and client.read(seats.get("gala", "1")) is None


def test_a_dotted_name_is_cleared_by_a_document_on_any_page(client):
    scan = orders.scan("ann", where={"card.ref": "x"}, before="0")
    client.commit(*(orders.put("ann", str(n), ORDER | {"pad": "x" * 200_000}) for n in range(12)))
    client.commit(*(orders.put("ann", f"small-{n}", {}) for n in range(100)))
    with pytest.raises(Rejected, match="no paths or operators"):
        client.read(scan)
    client.commit(orders.put("ann", "z", {"card.ref": "x"}))
    assert client.read(scan).items == []
    assert [it.key for it in client.scan(orders.scan("ann", where={"card.ref": "x"}))] == ["z"]


def test_an_account_that_is_not_open_yet_has_no_entries_for_whoever_can_tell(cluster, client):
    none, page = both = client.read_all(payments.balance("ann"), payments.entries("ann"))
    assert (none, page.items) == (None, [])
    with pytest.raises(Rejected, match=r"reads\[1\].account"):
        client.read_all(payments.balance("bob"), payments.entries("ann"))
    client.commit(payments.open("ann"))
    earlier = {"snapshot": both.snapshot, "reads": [payments.entries("ann").json]}
    answer = httpx.post(f"{cluster.urls[0]}/v1/reads", json=earlier, timeout=PATIENCE)
    assert answer.json()["results"] == [{"items": [], "next": None}]


def test_a_cursor_of_another_part_of_a_store_is_rejected(cluster, client):
    def page(part, after=None):
        scan = {"op": "store.scan", "store": "seats", "part": part, "parts": 2, "limit": 1}
        body = {"reads": [scan | {"after": after}]}
        return httpx.post(f"{cluster.urls[0]}/v1/reads", json=body, timeout=PATIENCE).json()

    client.commit(*(seats.put(str(n), "1", "") for n in range(100)))
    cursor = page(1)["results"][0]["next"]
    assert page(1, cursor)["results"][0]["items"]
    assert page(0, cursor)["field"] == "reads[0].after"
