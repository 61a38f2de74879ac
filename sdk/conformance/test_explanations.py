"""An abort says where it happened, and a retry leads to the try before it."""

import time
from typing import Any

import httpx
import pytest

from drivers import Driver, Message, driving, finish
from harness import PATIENCE, Cluster, eventually, seats
from ledgerline import Client
from steps import add, on_key, open_account, transfer
from test_data import committed
from wires import Wires


def place(answer: Message) -> dict[str, str]:
    assert answer["outcome"] == "aborted", answer
    return {field: name for field, name in answer["at"].items() if name}


def get(cluster: Cluster, path: str, **query: str) -> Any:
    return httpx.get(f"{cluster.urls[0]}/v1/{path}", params=query, timeout=PATIENCE).json()


def earlier_try(cluster: Cluster, id: str) -> Any:
    retry_of = get(cluster, f"transactions/{id}", explain="true")["explain"]["retry_of"]
    return get(cluster, f"transactions/{retry_of}", explain="true")


def test_an_abort_names_its_key_and_so_does_a_resend(driver: Driver, name: str) -> None:
    take = on_key("kv.put", name, "12", "absent", value="ann")
    committed(driver.commit(take, open_account(name), open_account(f"{name}-b")))
    id, ops = driver.new_id(), (on_key("doc.put", name, "order", body="{}"), take)
    seat = {"store": "seats", "shard": "seats-0", "partition": name, "key": "12"}
    assert [place(driver.commit(*ops, id=id, placed=True)) for _ in range(2)] == [seat, seat]
    payments = {"store": "payments", "shard": "payments-0"}
    poor = driver.commit(transfer(name, f"{name}-b", 1), placed=True)
    assert place(poor) == payments | {"partition": name}


def test_a_lookup_names_the_account_that_does_not_exist(driver: Driver, name: str) -> None:
    committed(driver.commit(open_account(name, overdraft=True)))
    id, at = driver.new_id(), {"store": "payments", "shard": "payments-0", "partition": "nobody"}
    assert place(driver.commit(transfer(name, "nobody", 1), id=id, placed=True)) == at
    assert place(driver.call("lookup", id=id, placed=True)) == at


def test_a_run_after_a_conflict_leads_to_the_read_that_had_changed(
    driver: Driver, cluster: Cluster, name: str
) -> None:
    before = committed(driver.commit(on_key("doc.put", name, "d", body='{"count":0}')))
    meanwhile = [on_key("doc.put", name, "d", body='{"count":10}')]
    assert driver.call("count", partition=name, key="d", most=99, ops=meanwhile)["value"] == 11
    ids: list[str] = []
    while len(ids) < 2:
        page = get(cluster, "changes", after=before, stores="orders", wait_ms="1000")
        ids += [it["id"] for it in page["transactions"] if name in str(it)]
        before = page["through"]
    first = earlier_try(cluster, ids[1])
    assert first["reason"] == "conflict"
    assert first["at"] == {"store": "orders", "shard": "orders-0", "partition": name, "key": "d"}


def test_a_commit_after_an_outage_leads_to_the_shard_that_was_silent(
    driver: Driver, language: str, cluster: Cluster, name: str
) -> None:
    if language == "rust":
        pytest.skip("it makes one try of a commit")
    committed(driver.commit(on_key("doc.put", name, "first", body="{}")))
    with cluster.paused(*cluster.group("orders-0")["members"]):
        order = on_key("doc.put", name, "order", body="{}")
        commit = driver.start("commit", ops=[order], timeout_ms=30_000)
        # A shard has three seconds to vote, and the attempts are looked at in steps of under one.
        time.sleep(5)
    first = earlier_try(cluster, finish(commit)["id"])
    assert (first["reason"], first["at"]["shard"]) == ("unavailable", "orders-0"), first


def test_a_commit_carries_its_own_trace_and_a_bad_one_fails_nothing(
    driver: Driver, language: str, cluster: Cluster, name: str
) -> None:
    if language == "rust":
        pytest.skip("its trace is a parsed type, which tests/test_explanations.py sends")
    good = [f"00-{number:032x}-00f067aa0ba902b7-01" for number in (10, 11)]
    bad = [None, "", "00-1", good[0].upper(), good[0] + "\n", good[0].replace("a-", "0-")]
    bad.append(f"{good[0][:36]}{0:016}-01")
    order, ids = on_key("doc.put", name, "first", body="{}"), [driver.new_id() for _ in range(9)]
    committed(driver.commit(order))
    # Only slow commits are explained. These travel together, and the last is interactive.
    with cluster.paused(*cluster.group("seats-0")["members"]):
        sales = [
            driver.start("commit", ops=[add(name, "sold", 1)], id=id, traceparent=parent)
            for id, parent in zip(ids, [*bad, good[0]], strict=False)
        ]
        time.sleep(1)
    assert {finish(it)["outcome"] for it in sales} == {"committed"}
    committed(driver.commit(on_key("doc.put", name, "d", body='{"count":0}')))
    meanwhile = [on_key("doc.put", name, "d", body='{"count":10}')]
    count = {"partition": name, "key": "d", "most": 99, "ops": meanwhile}
    assert driver.call("count", **count, id=ids[8], traceparent=good[1])["reason"] == "conflict"
    found = [get(cluster, f"transactions/{id}", explain="true")["explain"] for id in ids]
    assert [it and it["traceparent"] for it in found] == [None] * len(bad) + good


def test_a_coordinator_that_knows_no_traces_fails_no_sale(
    language: str, cluster: Cluster, wires: Wires, auditor: Client, name: str
) -> None:
    if language == "rust":
        pytest.skip("its caller chooses whether to send an origin")
    parent, sale = f"00-{10:032x}-00f067aa0ba902b7-01", add(name, "sold", 1)

    def give_the_trace_an_unknown_name(data: bytes) -> bytes:
        field_8, field_15 = (bytes([it << 3 | 2, len(parent)]) + parent.encode() for it in (8, 15))
        return data.replace(field_8, field_15).replace(b'"traceparent"', b'"tracefather"')

    with driving(language, cluster, wires.urls) as driver:
        committed(driver.commit(sale, traceparent=parent))
        # An upgraded coordinator commits the first send, and an earlier one gets the second.
        wires.lose_answers()
        resent = driver.start("commit", ops=[sale], traceparent=parent)
        eventually("the first send", lambda: auditor.read(seats.get(name, "sold")).value == 2)
        wires.alter_requests = give_the_trace_an_unknown_name
        wires.mend()
        committed(finish(resent))
        wires.heard.clear()
        committed(driver.commit(sale, traceparent=parent))
        committed(driver.commit(sale, traceparent=parent, id=driver.new_id()))
        assert give_the_trace_an_unknown_name(bytes(wires.heard)) != wires.heard
        rejection = driver.commit(transfer("a", "b", 0), traceparent=parent)
        assert rejection == {"outcome": "rejected", "field": "ops[0].amount"}
    assert auditor.read(seats.get(name, "sold")).value == 4
