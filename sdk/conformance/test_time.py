"""Timers, currencies, dates and ranges, in every client."""

import time
import uuid

import pytest

from drivers import driving
from harness import eventually, seats, tool
from steps import add, balance, on_key, open_account, set_timer, transfer
from test_data import aborted, committed
from test_security import ledgerline

HOUR_MS = 3_600_000


def test_a_cart_lapses_whole_unless_it_is_paid_for(driver, auditor, name):
    buyer = f"{name}-buyer"
    committed(driver.commit(open_account(buyer, overdraft=True), open_account(name)))

    def cart(key, after_ms, price):
        undo = on_key("kv.delete", name, key), transfer(name, buyer, price)
        note = on_key("doc.put", name, key, body='{"total":19.90}')
        return driver.commit(
            on_key("kv.put", name, key, "absent", value="held"),
            transfer(buyer, name, price),
            set_timer(name, key, after_ms, *undo, note),
        )

    kept, answered = cart("kept", HOUR_MS, 1), time.time()
    committed(cart("left", 0, 2**53 + 1))
    timers = [on_key("timer.get", name, key) for key in ("kept", "left")]
    eventually("the cart to lapse", lambda: driver.read(timers[1]) == [None])
    due_ms = round(1000 * auditor.read(seats.timer(name, "kept")).due.timestamp())
    # It counts from the arrival, or from the id's date if that is no more than 20 ms before.
    dated_ms, from_ms = uuid.UUID(kept["id"]).int >> 80, due_ms - HOUR_MS
    assert from_ms == dated_ms or dated_ms + 20 <= from_ms <= 1000 * answered + 1
    pending = {"due_ms": due_ms, "version": committed(kept), "reason": "", "op": -1}
    seat, note = on_key("kv.get", name, "left"), on_key("doc.get", name, "left")
    assert driver.read(timers[0], seat, balance(name)) == [pending, None, "1"]
    assert driver.read(note)[0]["body"] == '{"total":19.90}'

    refusal = aborted("condition_failed", 0)
    assert driver.commit(set_timer(name, "kept", 0, add(name, "n", 1))) == refusal
    assert driver.commit(on_key("timer.cancel", name, "left")) == refusal
    committed(driver.commit(on_key("timer.cancel", name, "kept")))
    assert driver.read(*timers) == [None, None]


def test_a_timer_that_is_refused_says_why_and_a_bad_one_is_rejected(driver, name):
    ops = add(name, "n", 1), transfer(name, "nobody", 1)
    committed(driver.commit(set_timer(name, "t", 0, *ops)))
    reads = on_key("timer.get", name, "t"), on_key("kv.get", name, "n")
    eventually("the timer to fail", lambda: driver.read(*reads)[0]["reason"])
    timer, counter = driver.read(*reads)
    assert (timer["reason"], timer["op"], counter) == ("unknown_account", 1, None)

    for bad, field in [(transfer("a", "b", 0), "amount"), (set_timer(name, "u", 0, *ops), "op")]:
        answer = driver.commit(set_timer(name, "v", 0, ops[0], bad))
        assert answer == {"outcome": "rejected", "field": f"ops[0].ops[1].{field}"}


def test_money_moves_only_within_one_currency(driver, name):
    bank, pounds, euros = (f"{name}-{it}" for it in ("bank", "pounds", "euros"))

    def opening(account, currency, **terms):
        return open_account(account) | {"currency": currency, "exist_ok": True} | terms

    accounts = opening(bank, "GBP", overdraft=True), opening(pounds, "GBP"), opening(euros, "EUR")
    committed(driver.commit(*accounts, open_account(name)))
    committed(driver.commit(*accounts, transfer(bank, pounds, 5)))
    for payee in (euros, name):
        mixed = driver.commit(transfer(bank, pounds, 1), transfer(bank, payee, 1))
        assert mixed == aborted("wrong_currency", 1)
    for terms in ({"currency": "EUR"}, {"overdraft": True}, {"exist_ok": False}):
        assert driver.commit(accounts[1] | terms) == aborted("condition_failed", 0)
    assert driver.read(balance(pounds), balance(euros)) == ["5", "0"]


@pytest.mark.parametrize("reverse", [False, True])
def test_a_scan_pages_between_its_bounds_in_either_direction(driver, name, reverse):
    keys = [f"{number:02}" for number in range(20)]
    values = [on_key("kv.put", name, key, value="") for key in keys]
    documents = [on_key("doc.put", name, key, body=f'{{"odd":{int(key) % 2}}}') for key in keys]
    committed(driver.commit(*values, *documents))
    page = {"partition": name, "after": "03", "before": "17", "reverse": reverse, "limit": 3}
    for scan, wanted in [
        ({"op": "kv.scan"}, keys[4:17]),
        ({"op": "doc.scan", "where": '{"odd":1}'}, keys[5:17:2]),
    ]:
        found = driver.call("scan", reads=[scan | page])["results"]
        assert [it["key"] for it in found] == sorted(wanted, reverse=reverse)


def test_a_statement_has_the_entries_between_two_dates(driver, name):
    bank = f"{name}-bank"
    committed(driver.commit(open_account(bank, overdraft=True), open_account(name)))
    entries = {"op": "ledger.entries", "account": name, "limit": 2, "dated": True}

    def statement(**bounds):
        return driver.call("scan", reads=[entries | bounds])["results"]

    def has_three_seconds():
        committed(driver.commit(transfer(bank, name, 1, str(time.time()))))
        return len({time_ms for _, time_ms, _ in statement()}) == 3

    eventually("entries in three seconds", has_three_seconds)
    whole = statement()
    assert all(abs(time_ms / 1000 - float(sent)) < 30 for sent, time_ms, _ in whole)
    _, start, end = sorted({time_ms for _, time_ms, _ in whole})
    after, before = (driver.call("timestamp_at", unix_ms=it)["timestamp"] for it in (start, end))
    wanted = [entry for entry in whole if entry[1] == start]
    assert statement(after=after, before=before) == wanted
    assert statement(after=after, before=before, reverse=True) == wanted[::-1]
    later = driver.call("timestamp_at", unix_ms=end + HOUR_MS)
    assert later == {"outcome": "rejected", "field": "at"}


@pytest.fixture(scope="module")
def box_office(secure_cluster):
    rights = ["open:payments:buyer-", "overdraft:payments:buyer-", "debit:payments:buyer-"]
    rights += ["open:payments:venue-", "credit:payments:venue-", "read:payments:venue-"]
    return ledgerline(secure_cluster, "token", "create", "--app", "box", *rights, "write:seats:g/")


def test_a_token_charges_a_buyer_and_no_other_account(language, secure_cluster, box_office, name):
    buyer, venue = f"buyer-{name}", f"venue-{name}"
    charge, theft = transfer(buyer, venue, 1), transfer(venue, buyer, 1)
    with driving(language, secure_cluster, TOKEN=box_office) as driver:
        opening = open_account(buyer, overdraft=True), open_account(venue)
        committed(driver.commit(*opening, charge, set_timer("g/A", name, 0, charge)))
        for forbidden, field in [
            (transfer("bank", venue, 1), "ops[0].store"),
            (transfer(buyer, "elsewhere", 1), "ops[0].store"),
            (open_account(f"{venue}-2", overdraft=True), "ops[0].store"),
            (set_timer("h/A", name, 0, charge), "ops[0].store"),
            (set_timer("g/B", name, 0, theft), "ops[0].ops[0].store"),
        ]:
            assert driver.commit(forbidden) == {"outcome": "rejected", "field": field}
        assert driver.call("read", reads=[balance(buyer)])["outcome"] == "rejected"
        eventually("the timer to fire", lambda: driver.read(balance(venue)) == ["2"])
        entries = {"op": "ledger.entries", "account": venue, "limit": 9, "dated": True}
        assert [app for *_, app in driver.call("scan", reads=[entries])["results"]] == ["box"] * 2


# Go reads the clock past the C library, so `id_test.go` has its case. Java's ids keep no state.
@pytest.mark.parametrize("language", ["python", "rust", "typescript"], indirect=True)
def test_new_ids_follow_a_clock_that_is_put_right(language, cluster, tmp_path, monkeypatch):
    clock = tmp_path / "clock"
    clock.write_text("+9h")
    # Not the `faketime` command, which fails if a killed process with its id has left a semaphore.
    tool("faketime")
    library = "/usr/$LIB/faketime/libfaketimeMT.so.1"
    faked = {"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(clock)}
    faked |= {
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    monkeypatch.setattr(cluster, "env", cluster.env | faked)

    def hours_ahead(id):
        return round((int(id.replace("-", "")[:12], 16) / 1000 - time.time()) / 3600)

    with driving(language, cluster) as driver:
        assert hours_ahead(driver.new_id()) == 9
        (tmp_path / "right").write_text("+0")
        (tmp_path / "right").replace(clock)
        assert hours_ahead(driver.new_id()) == 0
