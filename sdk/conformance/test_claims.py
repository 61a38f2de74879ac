"""Best available seats, as docs/api.md describes them."""

import json
from concurrent.futures import Future
from typing import Any

import pytest

from drivers import Driver, Message, driving, finish
from harness import Cluster, eventually, seats
from ledgerline import Client
from steps import Step, claim, on_key, open_account, set_timer, transfer
from test_data import aborted, committed
from test_security import ledgerline
from wires import Wires

FREE = "free/45"


def load(auditor: Client, block: str, *keys: str, value: str = FREE) -> None:
    auditor.commit(*(seats.put(block, key, value) for key in keys))


def holders(auditor: Client, block: str) -> dict[str, Any]:
    return {it.key: it.value for it in auditor.scan(seats.scan(block)) if it.value != FREE}


def order(block: str, body: str = "{}", op: str = "doc.put") -> Step:
    return on_key(op, block, "order", body=body)


def test_a_lone_buyer_gets_the_lowest_run_of_one_stem_width_and_price(
    driver: Driver, auditor: Client, name: str
) -> None:
    load(auditor, name, "A-9", "A-10", "B-1", "B-3", "C-09", "C-10", "C-11", "D", "é1", "é2")
    load(auditor, name, "B-2", value="free/90")
    auditor.commit(seats.add(name, "A-11", 1))
    take = claim(name, 2, FREE, "ann")
    assert driver.commit(take)["claimed"] == ["C-09", "C-10"]
    assert driver.commit(take)["claimed"] == ["é1", "é2"]
    assert driver.commit(take) == aborted("none_left", 0)
    assert driver.commit(claim(name, 1, FREE, "bob"))["claimed"] == ["A-10"]
    assert driver.commit(claim(name, 1, "free/90", "bob"))["claimed"] == ["B-2"]
    assert driver.commit(claim(f"{name}-empty", 1, FREE, "bob")) == aborted("none_left", 0)


def test_the_largest_claim_with_the_longest_keys_and_values(
    driver: Driver, auditor: Client, name: str
) -> None:
    keys = [f"{'x' * 46}{number:018}" for number in range(32)]
    load(auditor, name, *keys, value="f" * 256)
    checks = [on_key("kv.check", name, keys[0], "present")] * 61
    take = claim(name, 32, "f" * 256, "v" * 256, list_in=1, field="seats", release_in=2)
    answer = driver.commit(take, order(name), set_timer(name, "hold", 600_000), *checks)
    assert answer.get("claimed") == keys, answer


def test_a_resend_a_lookup_and_a_resolve_give_the_same_seats(
    driver: Driver, auditor: Client, name: str
) -> None:
    load(auditor, name, "1", "2", "3", "4")
    id, take = driver.new_id(), claim(name, 2, FREE, "ann")
    answers = [finish(it) for it in [driver.start("commit", ops=[take], id=id) for _ in range(3)]]
    assert answers[0]["claimed"] == ["1", "2"]
    answers += [
        driver.commit(take, id=id),
        *(driver.call(it, id=id) for it in ("lookup", "resolve")),
    ]
    assert answers == [answers[0]] * 6
    assert holders(auditor, name) == {"1": "ann", "2": "ann"}

    plain = driver.commit(on_key("kv.put", name, "other", value="x"))
    assert plain == driver.call("lookup", id=plain["id"]) and "claimed" not in plain


def test_a_claim_whose_answer_is_lost_takes_one_run(
    language: str, cluster: Cluster, wires: Wires, auditor: Client, name: str
) -> None:
    load(auditor, name, "1", "2", "3", "4")
    with driving(language, cluster, wires.urls) as driver:
        driver.read()
        wires.lose_answers()
        commit = driver.start("commit", ops=[claim(name, 2, FREE, "ann")])
        eventually("the commit", lambda: holders(auditor, name))
        wires.mend()
        assert finish(commit)["claimed"] == ["1", "2"]
    assert holders(auditor, name) == {"1": "ann", "2": "ann"}


def test_none_left_is_final_and_is_not_tried_again(
    driver: Driver, auditor: Client, name: str
) -> None:
    take, refusal = claim(name, 1, FREE, "ann"), aborted("none_left", 0)
    # A client that tried again would go on until after `finish` had given up.
    assert driver.commit(take, timeout_ms=600_000) == refusal
    assert driver.commit(take, id=(id := driver.new_id())) == refusal
    load(auditor, name, "1")
    assert driver.commit(take, id=id) == driver.call("resolve", id=id) == refusal


def test_racers_in_one_batch_are_each_told_their_own_seats_and_none_stay_unsold(
    driver: Driver, auditor: Client, name: str
) -> None:
    load(auditor, name, *(f"{number:02}" for number in range(40)))
    committed(driver.commit(open_account(f"{name}-poor"), open_account(name)))
    racers: dict[str, Future[Message]] = {}
    for number in range(120):
        unpaid = [transfer(f"{name}-poor", name, 1)] if number % 3 == 0 else []
        take = claim(name, 2, FREE, f"buyer-{number}")
        racers[f"buyer-{number}"] = driver.start("commit", ops=[take, *unpaid])
    answers = {buyer: finish(racer) for buyer, racer in racers.items()}
    told = [(seat, buyer) for buyer, it in answers.items() for seat in it.get("claimed", [])]
    assert sorted(told) == list(holders(auditor, name).items()) and len(told) == 40
    refusals = [aborted("none_left", 0), aborted("insufficient_funds", 1)]
    assert all(it in refusals for it in answers.values() if "claimed" not in it)


@pytest.mark.parametrize("op", ["doc.put", "doc.patch"])
def test_the_order_lists_the_seats_and_later_operations_see_them(
    driver: Driver, auditor: Client, name: str, op: str
) -> None:
    load(auditor, name, "1", "2", "3")
    take = claim(name, 3, FREE, "ann", list_in=1, field="seats")
    rest = order(name, '{"total":90}', op), on_key("kv.check", name, "3", "text", "ann")
    assert driver.commit(take, *rest, transfer(name, "nobody", 1)) == aborted("unknown_account", 3)
    assert holders(auditor, name) == {}
    committed(driver.commit(take, *rest))
    [found] = driver.read(on_key("doc.get", name, "order"))
    assert json.loads(found["body"]) == {"seats": ["1", "2", "3"], "total": 90}


def test_a_hold_lapses_and_its_seats_sell_again(driver: Driver, auditor: Client, name: str) -> None:
    load(auditor, name, "1", "2")
    hold = driver.commit(claim(name, 2, FREE, "ann", release_in=1), set_timer(name, "ann", 100))
    assert hold["claimed"] == ["1", "2"]
    eventually("the lapse", lambda: not holders(auditor, name))
    assert driver.commit(claim(name, 2, FREE, "bob"))["claimed"] == ["1", "2"]
    assert driver.commit(on_key("timer.cancel", name, "ann")) == aborted("condition_failed", 0)
    assert driver.call("lookup", id=hold["id"]) == hold


def test_the_feed_shows_a_claim_as_plain_puts(driver: Driver, auditor: Client, name: str) -> None:
    load(auditor, name, "1", "2", "3")
    before, sale = auditor.read_all().snapshot, driver.commit(claim(name, 3, FREE, "ann"))
    assert [sale["id"], 3] in driver.call("changes", snapshot=before, id=sale["id"])["results"]


def test_bad_claims_are_rejected_by_their_field_and_change_nothing(
    driver: Driver, auditor: Client, name: str
) -> None:
    load(auditor, name, "1", "2")

    def take(count: int = 1, from_: str = FREE, value: str = "ann", **options: int | str) -> Step:
        return claim(name, count, from_, value, **options)

    put, listing = on_key("kv.put", name, "other", value="x"), take(list_in=1, field="seats")
    cases: dict[str, tuple[list[Step], str]] = {
        "second": ([put, take()], "ops[1].op"),
        "twice": ([take(), take()], "ops[1].op"),
        "in a timer": ([set_timer(name, "t", 0, take())], "ops[0].ops[0].op"),
        "no seats": ([take(0)], "ops[0].count"),
        "too many seats": ([take(33)], "ops[0].count"),
        "a count that wraps": ([take(2**16 + 1)], "ops[0].count"),
        "no change": ([take(value=FREE)], "ops[0].value"),
        "a long from": ([take(from_="f" * 257)], "ops[0].from"),
        "a long value": ([take(value="é" * 129)], "ops[0].value"),
        "a list in nothing": ([listing], "ops[0].list_in.op"),
        "a list in itself": ([take(list_in=0, field="seats")], "ops[0].list_in.op"),
        "a list in a key": ([listing, put], "ops[0].list_in.op"),
        "a list in an array": ([listing, order(name, "[]")], "ops[0].list_in.op"),
        "a list over a field": ([listing, order(name, '{"seats":1}')], "ops[0].list_in.field"),
        "a list with no name": ([take(list_in=1, field=""), order(name)], "ops[0].list_in.field"),
        "an index that wraps": (
            [take(list_in=2**16 + 1, field="s"), order(name)],
            "ops[0].list_in.op",
        ),
        "a release in nothing": ([take(release_in=1)], "ops[0].release_in"),
        "a release in itself": ([take(release_in=0)], "ops[0].release_in"),
        "a release in a key": ([take(release_in=1), put], "ops[0].release_in"),
        "another empty timer": ([take(), set_timer(name, "t", 0)], "ops[1].ops"),
        "too many operations": ([take(), *[put] * 64], "ops"),
        "too many bytes": ([take(), on_key("kv.put", name, "big", value="x" * 65_536)], "ops"),
    }
    answers = {case: driver.commit(*ops) for case, (ops, _) in cases.items()}
    assert answers == {
        it: {"outcome": "rejected", "field": field} for it, (_, field) in cases.items()
    }
    assert holders(auditor, name) == {}


def test_an_id_is_rejected_with_any_field_of_its_claim_changed(
    driver: Driver, auditor: Client, name: str
) -> None:
    load(auditor, name, "1", "2", "3")
    take = claim(name, 1, FREE, "ann", list_in=1, field="seats", release_in=3)
    later = on_key("kv.put", name, "lapsed", value="")
    rest = [order(name), order(f"{name}-2"), *(set_timer(name, it, 600_000, later) for it in "ab")]
    id = driver.new_id()
    committed(driver.commit(take, *rest, id=id))
    changes = {"partition": "other", "count": 2, "from": "f", "value": "bob"}
    for field, value in (changes | {"list_in": 2, "field": "s", "release_in": 4}).items():
        answer = driver.commit(take | {field: value}, *rest, id=id)
        assert answer == {"outcome": "rejected", "field": "id"}, field
    assert holders(auditor, name) == {"1": "ann"}


def test_a_claim_needs_the_right_to_read_and_to_write_its_partition(
    language: str, secure_cluster: Cluster, name: str
) -> None:
    rights = [f"{right}:seats:{name}/{it}" for right in ("read", "write") for it in (right, "both")]
    token = ledgerline(secure_cluster, "token", "create", "--app", name, *rights)
    with driving(language, secure_cluster, TOKEN=token) as driver:
        for block in ("read", "write"):
            answer = driver.commit(claim(f"{name}/{block}", 1, FREE, "ann"))
            assert answer == {"outcome": "rejected", "field": "ops[0].store"}
        committed(driver.commit(on_key("kv.put", f"{name}/both", "1", value=FREE)))
        assert driver.commit(claim(f"{name}/both", 1, FREE, "ann"))["claimed"] == ["1"]
