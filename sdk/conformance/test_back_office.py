"""Balances of the past, lists of timers, and the feed of a prefix."""

import json
import urllib.request

import pytest

from drivers import driving
from harness import eventually, orders, payments, seats
from ledgerline import Rejected
from steps import balance, on_key
from test_security import client_of, ledgerline

HOUR = 3_600
# With memos of 1,000 bytes, that is over twice what one request examines.
HOT_ENTRIES = 36_000


def balance_before(account, timestamp):
    return balance(account) | {"before": timestamp}


def timers(driver, **fields):
    return driver.call("scan", reads=[{"op": "timer.scan", "limit": 2} | fields])["results"]


def test_a_past_balance_has_exactly_the_entries_below_its_timestamp(driver, auditor, name):
    bank, late, large = f"{name}-bank", f"{name}-late", 2**62 + 1
    opening = auditor.commit(payments.open(bank, overdraft=True), payments.open(name))
    commits = [
        auditor.commit(payments.transfer(bank, name, 5), payments.transfer(bank, name, large)),
        auditor.commit(payments.transfer(name, bank, large)),
        auditor.commit(payments.open(late), payments.transfer(name, late, 2)),
    ]
    instants = [it.timestamp for it in (opening, *commits)] + [auditor.read_all().snapshot]
    assert driver.read(*(balance_before(name, it) for it in instants)) == [
        str(it) for it in (0, 0, large + 5, 5, 3)
    ]
    others = [balance_before(it, instants[1]) for it in (late, f"{name}-never")]
    assert driver.read(*others) == ["0", None]

    refusal = {"outcome": "rejected", "field": "reads[1].before"}
    reads = [balance(name), balance_before(name, "7fffffffffffffff")]
    assert driver.call("read", reads=reads) == refusal
    reads[1] = balance_before(name, instants[2])
    assert driver.call("read", reads=reads, snapshot=instants[1]) == refusal


@pytest.fixture(scope="session")
def midnight(auditor):
    """Before it, `hot-bank` has paid 7 to `hot-payee`."""
    opening = payments.open("hot-bank", overdraft=True), payments.open("hot-payee")
    auditor.commit(*opening, payments.transfer("hot-bank", "hot-payee", 7))
    midnight = auditor.read_all().snapshot
    sale = payments.transfer("hot-bank", "hot-payee", 3, memo="x" * 1_000)
    for _ in range(HOT_ENTRIES // 1_000):
        auditor.commit(*[sale] * 1_000)
    return midnight


def test_a_client_resumes_the_past_balances_of_busy_accounts(driver, midnight):
    reads = [balance_before("hot-payee", midnight), balance("hot-payee")]
    found = driver.read(*reads, balance_before("hot-bank", midnight))
    assert found == ["7", str(7 + 3 * HOT_ENTRIES), "-7"]


def test_plain_http_resumes_a_past_balance_at_any_snapshot(cluster, auditor, midnight):
    def ask(**fields):
        read = {"op": "ledger.balance", "store": "payments", "account": "hot-payee"}
        body = json.dumps({"reads": [read | {"before": midnight} | fields]}).encode()
        headers = {"content-type": "application/json"}
        request = urllib.request.Request(f"{cluster.urls[0]}/v1/reads", body, headers)
        with urllib.request.urlopen(request) as response:
            return json.load(response)["results"][0]

    first = ask()
    assert list(first) == ["resume"]
    auditor.commit(payments.transfer("hot-bank", "hot-payee", 100))
    assert ask(**ask(**first)) == {"balance": 7, "balance_text": "7"}
    auditor.commit(payments.transfer("hot-payee", "hot-bank", 100))
    for wrong in ({"account": "hot-bank"}, {"before": None}, {"resume": "12"}):
        with pytest.raises(urllib.error.HTTPError) as refusal:
            ask(**first | wrong)
        with refusal.value as problem:
            assert json.load(problem)["field"] == "reads[0].resume"


def test_a_transaction_cannot_be_based_on_a_past_balance(auditor, name):
    opening = auditor.commit(payments.open(name))

    def body(transaction):
        transaction.read(payments.balance(name, before=opening.timestamp))
        transaction.write(seats.put(name, "closed", ""))

    with pytest.raises(Rejected, match="outside the transaction"):
        auditor.transact(body)


def test_timers_are_listed_by_partition_and_by_store(driver, auditor, name):
    # Their pledges lie in the same partition, and before them.
    def cart(partition, key):
        return seats.set_timer(partition, key, seats.delete(partition, key), seconds=HOUR)

    keys, other = [f"{it:03}" for it in range(70)], f"{name}-other"
    refused = seats.set_timer(name, "bad", payments.transfer(name, "nobody", 1), seconds=0)
    auditor.commit(*(cart(name, it) for it in keys), cart(other, "a"), seats.put(name, "k", ""))
    auditor.commit(refused, seats.cancel_timer(name, keys.pop(1)))
    eventually("the timer to fail", lambda: auditor.read(seats.timer(name, "bad")).failure)

    places = [(name, it) for it in (*keys, "bad")] + [(other, "a")]
    states = driver.read(*(on_key("timer.get", *it) for it in places))
    *pending, failed, elsewhere = [[*it, state] for it, state in zip(places, states, strict=True)]
    assert failed[2]["reason"] == "unknown_account"
    for state, here, there in [
        ({}, [*pending, failed], [elsewhere]),
        ({"state": "pending"}, pending, [elsewhere]),
        ({"state": "failed"}, [failed], []),
    ]:
        assert timers(driver, partition=name, **state) == here
        everywhere = timers(driver, limit=50, **state)
        assert sorted(it for it in everywhere if it[0].startswith(name)) == here + there
    answer = driver.call("scan", reads=[{"op": "timer.scan", "limit": 10_001}])
    assert answer == {"outcome": "rejected", "field": "reads[0].limit"}


def test_a_scan_of_timers_is_outdated_only_by_a_timer_that_it_would_list(auditor, name):
    def cart(key):
        return seats.set_timer(name, key, seats.delete(name, key), seconds=HOUR)

    snapshot = auditor.commit(cart("a")).timestamp
    auditor.commit(cart("b"))
    for state, is_stale in [("pending", True), ("failed", False)]:
        page = auditor.read_all(seats.timers(name, state=state), snapshot=snapshot)
        assert page.stale == is_stale

    counts = []

    def body(transaction):
        counts.append(len(transaction.read(seats.timers(name)).items))
        if len(counts) == 1:
            auditor.commit(cart("c"))
        transaction.write(seats.put(name, "carts", str(counts[-1])))

    auditor.transact(body)
    assert counts == [2, 3]
    with pytest.raises(Rejected, match="whole store"):
        auditor.transact(lambda it: (it.read(seats.timers()), it.write(cart("d"))))


def test_the_feed_of_a_prefix_has_only_the_operations_within_it(driver, auditor, name):
    inside, outside = f"{name}/in", f"{name}-out"
    start = auditor.commit(payments.open(outside, overdraft=True), payments.open(f"{outside}2"))
    mixed = seats.put(inside, "a", ""), seats.put(outside, "a", ""), orders.put(inside, "a", 1)
    wanted = [
        (2, mixed),
        (0, [seats.put(outside, "b", ""), payments.transfer(outside, f"{outside}2", 1)]),
        (2, [payments.open(inside), payments.transfer(outside, inside, 2)]),
        (1, [payments.transfer(inside, outside, 1)]),
        (1, [seats.set_timer(it, "t", *mixed, seconds=HOUR) for it in (inside, outside)]),
        (1, [seats.cancel_timer(it, "t") for it in (inside, outside)]),
    ]
    heard = [[auditor.commit(*ops).id, count] for count, ops in wanted]
    answer = driver.call("changes", snapshot=start.timestamp, id=heard[-1][0], partition=f"{name}/")
    assert answer["results"] == [it for it in heard if it[1]]


@pytest.fixture(scope="session")
def seat_map(secure_cluster):
    return ledgerline(secure_cluster, "token", "create", "--app", "map", "read:seats:gala/")


def test_a_token_follows_its_own_prefix_and_no_other(language, secure_cluster, seat_map, name):
    root = client_of(secure_cluster, secure_cluster.urls, secure_cluster.env["LEDGERLINE_TOKEN"])
    own = f"gala/{name}"
    with root, driving(language, secure_cluster, TOKEN=seat_map) as driver:
        start = next(root.changes("now")).through
        ops = seats.put(own, "a", ""), seats.put("opera/A", "a", ""), orders.put(own, "a", 1)
        sale = root.commit(*ops)
        for prefix in ("gala/", own):
            answer = driver.call("changes", snapshot=start, id=sale.id, partition=prefix)
            assert answer["results"] == [[sale.id, 1]]
        for wider in ({"partition": "gala"}, {"partition": "opera/"}, {}):
            answer = driver.call("changes", snapshot=start, id=sale.id, **wider)
            assert answer["outcome"] == "rejected"
        assert timers(driver, partition=own) == []
        answer = driver.call("scan", reads=[{"op": "timer.scan", "limit": 1}])
        assert answer == {"outcome": "rejected", "field": "reads[0].store"}


def test_a_timer_shows_a_token_none_of_its_other_operations(secure_cluster, seat_map, name):
    urls, own = secure_cluster.urls, f"gala/{name}"
    with (
        client_of(secure_cluster, urls, secure_cluster.env["LEDGERLINE_TOKEN"]) as root,
        client_of(secure_cluster, urls, seat_map) as reader,
    ):
        start, seat = next(root.changes("now")).through, seats.delete(own, "a")
        hidden = seats.delete("opera/A", "a"), orders.delete(own, "a")
        root.commit(seats.set_timer(own, "t", seat, *hidden, seconds=HOUR))
        page = next(it for it in reader.changes(start, partition_prefix=own) if it.transactions)
        [[timer]] = [it.ops for it in page.transactions]
        assert timer["ops"] == [seat.json]
        with pytest.raises(Rejected, match="read:orders"):
            next(reader.changes(start, stores=["orders"], partition_prefix=own))
        with pytest.raises(Rejected, match="partition_prefix"):
            next(root.changes(start, partition_prefix=""))


def test_a_wait_outlasts_the_commits_that_a_prefix_leaves_out(cluster, auditor, name):
    start = next(auditor.changes("now")).through
    other = auditor.commit(seats.put(f"{name}-out", "a", ""))
    url = f"{cluster.urls[0]}/v1/changes?after={start}&partition_prefix={name}/&limit=1"
    with urllib.request.urlopen(url) as response:
        page = json.load(response)
    assert page["transactions"] == [] and page["through"] >= other.timestamp

    later = seats.put(f"{name}/in", "a", "")
    auditor.commit(seats.set_timer(f"{name}-out", "t", later, seconds=0.5))
    with urllib.request.urlopen(f"{url}&wait_ms=30000") as response:
        assert [it["ops"] for it in json.load(response)["transactions"]] == [[later.json]]


def test_the_commands_take_them_too(cluster, auditor, name, midnight):
    start = next(auditor.changes("now")).through
    timer = seats.set_timer(name, "cart", seats.delete(name, "a"), seconds=HOUR)
    commit = auditor.commit(timer, seats.put(f"x{name}", "a", ""))
    [line] = ledgerline(cluster, "changes", "--after", start, "--partition-prefix", name).split(
        "\n"
    )
    assert [it["op"] for it in json.loads(line)["ops"]] == ["timer.set"]

    listed = map(json.loads, ledgerline(cluster, "timers", "seats", "--json").splitlines())
    [found] = [it for it in listed if it["partition"] == name]
    assert (found["key"], found["state"], found["version"]) == ("cart", "pending", commit.timestamp)
    row = ledgerline(cluster, "timers", "seats", name).splitlines()[1].split()
    assert row == [name, "cart", commit.timestamp, found["due"], "pending"]
    assert ledgerline(cluster, "timers", "seats", name, "--state", "failed") == ""

    statement = ledgerline(cluster, "read", "payments", "hot-payee", "--before", midnight)
    assert statement.startswith("balance 7\n")
