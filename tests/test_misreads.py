"""Reads that may find nothing because they ask the wrong thing."""

import json
import subprocess
from contextlib import suppress
from functools import partial

import httpx
import pytest

from harness import BINARY, PATIENCE, orders, payments, seats
from known_issues import StillBroken, known_issue
from ledgerline import Rejected

ORDER = {"card": {"ref": "x"}, "total": 7}
MISTAKES = {
    "reads[0].where": orders.scan("ann", where={"card.ref": "x"}),
    "reads[0].account": payments.entries("anne"),
    "reads[0].after": payments.entries("ann", after="1799547568000000"),
}


def warned_fields(cluster, *reads):
    body = {"reads": [it.json for it in reads]}
    answer = httpx.post(f"{cluster.urls[0]}/v1/reads", json=body, timeout=PATIENCE)
    return [it.split(":")[0] for it in answer.raise_for_status().json().get("warnings", [])]


@pytest.mark.parametrize("field", MISTAKES)
def test_a_mistake_is_named_to_a_command_and_within_a_transaction(cluster, client, field, caplog):
    client.commit(orders.put("ann", "1", ORDER), payments.open("ann"))
    body, words = json.dumps({"reads": [MISTAKES[field].json]}), [BINARY, "read", "--file", "-"]
    done = subprocess.run(words, input=body, env=cluster.env, text=True, capture_output=True)
    assert done.returncode == 0 and f"warning: {field}" in done.stderr, done

    for _ in range(2):
        assert client.transact(lambda txn: txn.read(MISTAKES[field]).items) == []
    assert caplog.text.count(field) == 1


def test_a_program_can_save_a_search_that_looks_like_a_mistake(client):
    def save(name, query):
        def unless_saved(txn):
            if not txn.read(orders.scan("searches", where={"query": query})).items:
                txn.write(orders.put("searches", name, {"query": query}))

        client.transact(unless_saved)

    save("open", {"state": "open"})
    for name in "unpaid", "unpaid again":
        save(name, {"state": {"$ne": "paid"}})
    assert [it.key for it in client.scan(orders.scan("searches"))] == ["open", "unpaid"]


def test_a_program_can_read_the_entries_of_an_account_that_it_opens_on_first_use(client):
    def gift_to_a_new_buyer(txn):
        if not txn.read(payments.entries("ann")).items:
            txn.write(payments.open("ann", exist_ok=True), payments.transfer("bank", "ann", 5))

    client.commit(payments.open("bank", overdraft=True))
    for _ in range(2):
        client.transact(gift_to_a_new_buyer)
    assert client.read(payments.balance("ann")) == 5


def test_a_filter_is_judged_by_the_documents_that_its_page_has_passed_over(cluster, client):
    def is_doubted(**bounds):
        return warned_fields(cluster, orders.scan("ann", where={"card.ref": "x"}, **bounds)) != []

    client.commit(orders.put("ann", "a", ORDER), orders.put("ann", "c", {"card.ref": "y"}))
    assert [is_doubted(before="b"), is_doubted(after="b"), is_doubted()] == [True, False, False]


def test_an_operator_gets_a_warning_unless_a_document_is_like_it(cluster, client):
    scan = orders.scan("ann", where={"total": {"$gt": 5}})
    assert warned_fields(cluster, scan) == []
    client.commit(orders.put("ann", "a", ORDER))
    assert warned_fields(cluster, scan) == ["reads[0].where"]
    client.commit(orders.put("ann", "b", {"total": {"$gt": 6}}))
    assert warned_fields(cluster, scan) == []


def test_whoever_reads_the_balance_too_needs_no_warning(cluster, client):
    ann, bob, entries = payments.balance("ann"), payments.balance("bob"), payments.entries("ann")
    assert warned_fields(cluster, ann, entries) == []
    assert warned_fields(cluster, bob, entries) == ["reads[1].account"]
    client.commit(payments.open("ann"))
    assert warned_fields(cluster, entries) == []


@pytest.mark.parametrize("parts", [2, 7, 64])
def test_no_part_of_a_store_rejects_its_own_cursor(client, parts):
    client.commit(*(seats.put(str(n // 2), str(n), "") for n in range(100)))
    scans = (seats.rows(part=it, parts=parts, limit=1) for it in range(parts))
    assert sorted(int(row["key"]) for it in scans for row in client.scan(it)) == [*range(100)]


def test_a_cursor_of_another_part_of_a_store_is_rejected(cluster, client):
    def page(part, after=None):
        scan = {"op": "store.scan", "store": "seats", "part": part, "parts": 2, "limit": 1}
        body = {"reads": [scan | {"after": after}]}
        return httpx.post(f"{cluster.urls[0]}/v1/reads", json=body, timeout=PATIENCE).json()

    client.commit(*(seats.put(str(n), "1", "") for n in range(100)))
    cursor = page(1)["results"][0]["next"]
    assert page(1, cursor)["results"][0]["items"]
    assert page(0, cursor)["field"] == "reads[0].after"


@known_issue("commit-on-a-wrong-question")
@pytest.mark.parametrize("field", ["reads[0].where", "reads[0].account"])
def test_no_transaction_commits_on_the_empty_page_of_a_mistake(client, field):
    def charge_unless_found(txn, scan):
        if not txn.read(scan).items:
            txn.write(payments.transfer("ann", "gala", 7))

    accounts = payments.open("ann", overdraft=True), payments.open("gala")
    client.commit(orders.put("ann", "1", ORDER), *accounts, payments.transfer("ann", "gala", 7))
    for right in orders.scan("ann", where={"card": {"ref": "x"}}), payments.entries("ann"):
        client.transact(partial(charge_unless_found, scan=right))
    assert client.read(payments.balance("gala")) == 7

    with suppress(Rejected):
        client.transact(partial(charge_unless_found, scan=MISTAKES[field]))
    if client.read(payments.balance("gala")) != 7:
        raise StillBroken("she has been charged twice")
