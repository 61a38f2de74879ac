"""docs/backup.md's replay of the commits that a restore has undone."""

import json
import re
import subprocess
import time
from contextlib import contextmanager

import pytest

from harness import BINARY, PATIENCE, dev, eventually, orders, payments, seats
from known_issues import StillBroken, known_issue
from ledgerline import ABSENT, Client, Equals, Version


def buy(client, buyer, seat):
    def body(txn):
        assert txn.read(seats.get("gala", seat)) is None
        txn.write(seats.put("gala", seat, buyer), payments.transfer(buyer, "gala", 100))
        txn.write(orders.put(buyer, seat, {"paid": 100}))

    client.transact(body)


def refund(client, buyer, seat):
    def body(txn):
        txn.read(seats.get("gala", seat))
        txn.read(orders.get(buyer, seat))
        txn.write(seats.delete("gala", seat), payments.transfer("gala", buyer, 100))

    client.transact(body)


def note_the_takings(txn):
    txn.write(seats.put("report", "takings", str(txn.read(payments.balance("gala")))))


def test_a_replay_without_the_bad_commit_sells_no_seat_twice(cluster, client, tmp_path):
    backup = [BINARY, "backup", "--to", tmp_path / "archive"]
    client.commit(*(payments.open(it, overdraft=True) for it in ["ann", "bob", "gala"]))
    buy(client, "ann", "1")
    instant = re.search("up to (\\w+)", subprocess.check_output(backup, env=cluster.env, text=True))
    client.commit(seats.delete("gala", "1"))
    buy(client, "bob", "1")
    buy(client, "ann", "2")
    refund(client, "ann", "2")
    buy(client, "bob", "2")
    client.transact(note_the_takings)
    subprocess.run(backup, env=cluster.env, check=True)

    with dev(tmp_path / "new", "--restore-from", backup[-1], "--at", instant[1]) as new:
        _, *good = (tmp_path / "new/undone.jsonl").read_text().splitlines()
        bodies = (re.sub(r"^[^[]*", '{"ops":', line) for line in good)
        send = [BINARY, "send", "-"]
        exits = [subprocess.run(send, input=it, text=True, env=new.env).returncode for it in bodies]
        assert exits == [3, 0, 0, 0, 1]
        assert json.loads(good[-1])["unchecked"] == ["payments/gala/"]
        with Client(new.urls, timeout=PATIENCE) as restored:
            owners = {it["key"]: it["value"] for it in restored.scan(seats.rows())}
        assert owners == {"1": "ann", "2": "bob"}


@contextmanager
def restored_to(instant, cluster, tmp_path, *options):
    """A client of the restored cluster, the undone commits, and a function that sends one."""
    back_up(cluster, tmp_path)
    origin = ["--from", tmp_path / "archive", "--at", instant, *options]
    subprocess.run([BINARY, "restore", *origin, "--dir", tmp_path / "new"], check=True)
    with dev(tmp_path / "new") as new, Client(new.urls, timeout=PATIENCE) as client:

        def send(line, *without):
            body = {
                name: it for name, it in line.items() if name not in ("id", "timestamp", *without)
            }
            words = [BINARY, "send", "-"]
            return subprocess.run(words, input=json.dumps(body), text=True, env=new.env).returncode

        lines = (tmp_path / "new/undone.jsonl").read_text().splitlines()
        yield client, list(map(json.loads, lines)), send


def back_up(cluster, tmp_path):
    words = [BINARY, "backup", "--to", tmp_path / "archive"]
    return re.search("up to (\\w+)", subprocess.check_output(words, env=cluster.env, text=True))[1]


def test_no_line_keeps_an_undone_version_unmarked(cluster, client, tmp_path):
    kept = client.commit(orders.patch("cy", "kept", {})).timestamp
    instant = back_up(cluster, tmp_path)
    client.commit(orders.delete("cy", "kept", if_=Version(kept)))
    large = orders.put("cy", "large", "x" * 5000)
    writes = orders.put("cy", "small", {}), orders.patch("cy", "patched", {}), large
    same = Version(client.commit(*writes, seats.add("cy", "sum", 1)).timestamp)
    client.commit(seats.set_timer("cy", "t", orders.delete("cy", "small", if_=same), seconds=900))
    for store, key in [(orders, "small"), (orders, "patched"), (orders, "large"), (seats, "sum")]:
        client.commit(store.delete("cy", key, if_=same))

    with restored_to(instant, cluster, tmp_path) as (_, lines, send):
        marks = [",".join(it.get("unchecked", [])) for it in lines]
        assert marks[:4] == ["", "", "orders/cy/small", "orders/cy/small"]
        assert marks[4:] == ["orders/cy/patched", "orders/cy/large", "seats/cy/sum"]
        assert [it for it in lines if "races_a_timer" in it] == [lines[3]]
        assert [send(it, "unchecked", "races_a_timer") for it in lines] == [0] * 7


def test_a_line_that_a_timer_overtakes_is_held_back_and_the_lapse_stands(tmp_path):
    old = dev(tmp_path / "old", "--archive", tmp_path / "archive")
    with old as cluster, Client(cluster.urls, timeout=PATIENCE) as client:

        def await_the_lapse(client):
            eventually("the lapse", lambda: not client.read(seats.timer("dee", "t")))

        lapse = seats.delete("dee", "seat"), seats.add("dee", "held", -1)
        cart = seats.put("dee", "seat", "Dee"), seats.add("dee", "held", 1)
        client.commit(seats.put("dee", "other", "free"))
        timers = [seats.set_timer("dee", "t", *lapse, seconds=8)]
        timers += [seats.set_timer("dee", "paid", seats.delete("dee", "other"), seconds=900)]
        opened = client.commit(*cart, *timers).timestamp
        client.commit(seats.put("dee", "seat", "Di"))
        client.commit(seats.add("dee", "held", 5), seats.put("dee", "other", "Di"))
        client.commit(seats.cancel_timer("dee", "paid"))
        await_the_lapse(client)
        client.commit(seats.put("dee", "seat", "Eve", if_=ABSENT))

        with restored_to(opened, cluster, tmp_path) as (restored, lines, send):
            await_the_lapse(restored)
            assert send(lines[0]) == 1
            renaming, firing = marked = [it for it in lines if "races_a_timer" in it]
            assert [it["races_a_timer"] for it in marked] == [["seats/dee/seat"]] * 2
            assert [send(it, "races_a_timer") for it in (renaming, firing)] == [0, 3]
            assert send({"ops": [it for it in firing["ops"] if it["key"] == "seat"]}) == 0
            assert [send(it) for it in lines if it not in marked] == [0] * 3
            found = {it.key: it.value for it in restored.scan(seats.scan("dee"))}
            assert found == {"seat": "Eve", "held": 5, "other": "Di"}


def test_another_buyers_equal_value_does_not_pass_for_an_undone_version(cluster, client, tmp_path):
    def hold(seat):
        return Version(client.commit(seats.put("gala", seat, "held", if_=ABSENT)).timestamp)

    hold("1")
    instant = back_up(cluster, tmp_path)
    client.commit(seats.delete("gala", "1"))
    for seat in "12":
        client.commit(seats.put("gala", seat, "bob", if_=hold(seat)))

    with restored_to(instant, cluster, tmp_path) as (restored, (_, *good), send):
        exits = [send(it) for it in good]
        assert [it.value for it in restored.scan(seats.scan("gala"))] == ["held", "bob"]
        assert exits == [3, 1, 0, 0]


def test_a_line_is_held_back_by_a_timer_that_outlasts_the_archive(cluster, client, tmp_path):
    def open_carts(*names):
        timers = (seats.set_timer("p", it, seats.delete("p", it), seconds=900) for it in names)
        client.commit(*timers)

    early = [f"early-{n}" for n in range(1_500)]
    for start in range(0, len(early), 100):
        open_carts(*early[start : start + 100])
    open_carts("paid")
    instant = back_up(cluster, tmp_path)
    open_carts("late", "paid late")
    for names in early[:750], early[750:], ["late", "paid", "paid late", "no cart"]:
        client.commit(*(seats.put("p", it, "renamed") for it in names))
    client.commit(seats.cancel_timer("p", "paid"), seats.cancel_timer("p", "paid late"))

    with restored_to(instant, cluster, tmp_path) as (_, lines, send):
        marks = [mark for it in lines for mark in it.get("races_a_timer", [])]
        assert marks == [f"seats/p/{it}" for it in [*early, "late"]]
        assert [send(it) for it in lines] == [0, 1, 1, 1, 0]


@pytest.mark.parametrize("is_restored", [True, False], ids=["restored timers", "replayed timers"])
def test_in_a_slow_replay_each_cart_ends_in_its_turn(is_restored, tmp_path):
    """One is paid for, one lapses, and one is paid for in a way that makes its timer fail."""
    carts, seconds = ["paid", "lapsed", "guarded"], 4

    def state(client):
        timers = client.read_all(*(seats.timer(it, "t") for it in carts[:2]))
        rows = sorted(json.dumps({**it, "version": None}) for it in client.scan(seats.rows()))
        return timers, rows, client.read(payments.balance("gala"))

    def cart(name):
        guard = seats.check(name, "state", if_=ABSENT)
        lapse = guard, seats.delete(name, "seat"), payments.transfer("gala", "ann", 45)
        timer = seats.set_timer(name, "t", *lapse, seconds=seconds)
        return seats.put(name, "seat", "Ann"), payments.transfer("ann", "gala", 45), timer

    old = dev(tmp_path / "old", "--archive", tmp_path / "archive")
    with old as cluster, Client(cluster.urls, timeout=PATIENCE) as client:
        before = client.commit(*(payments.open(it, overdraft=True) for it in ["ann", "gala"]))
        opened = client.commit(*(op for name in carts for op in cart(name)))
        renamings = (seats.put(it, "seat", "Anne", if_=Equals("Ann")) for it in carts)
        client.commit(*renamings, payments.transfer("ann", "gala", 9))
        client.commit(seats.cancel_timer("paid", "t"), seats.put("guarded", "state", "paid"))
        eventually("the lapse", lambda: not client.read(seats.timer("lapsed", "t")))
        eventually("the failure", lambda: client.read(seats.timer("guarded", "t")).failure)
        client.commit(seats.put("lapsed", "seat", "Eve", if_=ABSENT))

        restoring = [opened, "--for-replay"] if is_restored else [before]
        instant, *options = restoring
        with restored_to(instant.timestamp, cluster, tmp_path, *options) as (restored, lines, send):
            assert is_restored or send(lines.pop(0)) == 0
            time.sleep(1 if is_restored else seconds + 1)
            assert [send(it) for it in lines] == [0] * 4
            assert state(restored) == state(client)


def test_a_line_that_could_end_another_buyers_timer_is_held_back(cluster, client, tmp_path):
    def cart():
        lapse = seats.set_timer("gala", "1", seats.delete("gala", "1"), seconds=900)
        return seats.put("gala", "1", "held", if_=ABSENT), lapse

    client.commit(*cart())
    instant = back_up(cluster, tmp_path)
    client.commit(seats.delete("gala", "1"), seats.cancel_timer("gala", "1"))
    client.commit(*cart())
    client.commit(seats.cancel_timer("gala", "1"), seats.put("gala", "1", "bob"))

    with restored_to(instant, cluster, tmp_path) as (restored, (bad, *good), send):
        exits = [send(it) for it in good]
        assert restored.read(seats.get("gala", "1")).value == "held"
        assert (exits, good[1]["unchecked"], "unchecked" in bad) == (
            [3, 1],
            ["seats/gala/1"],
            False,
        )


def test_what_a_line_reads_and_what_a_timer_checks_can_race_too(cluster, client, tmp_path):
    def note(read):
        client.transact(lambda txn: (txn.read(read), txn.write(orders.put("notes", "n", {}))))

    client.commit(*(payments.open(it, overdraft=True) for it in ["ann", "gala", "other"]))
    lapse = seats.delete("gala", "1"), payments.transfer("gala", "ann", 45)
    guard = orders.check("ann", "payment", if_=ABSENT)
    client.commit(seats.set_timer("carts", "t", guard, *lapse, seconds=900))
    instant = back_up(cluster, tmp_path)
    for read in seats.get("gala", "1"), seats.scan("gala"), payments.balance("ann"):
        note(read)
    for read in seats.get("gala", "2"), orders.get("ann", "payment"), payments.balance("other"):
        note(read)
    client.commit(orders.put("ann", "payment", {}))
    client.commit(payments.transfer("ann", "gala", 1), seats.put("gala", "2", "bob"))

    with restored_to(instant, cluster, tmp_path) as (_, lines, _):
        marks = [",".join(it.get("races_a_timer", [])) for it in lines]
        assert marks[:3] == ["seats/gala/1", "seats/gala/", "payments/ann/"]
        assert marks[3:] == ["", "", "", "orders/ann/payment", ""]


def test_whoever_sends_a_postponed_timer_is_told_of_it(cluster, client, tmp_path, capfd):
    instant = back_up(cluster, tmp_path)
    for name in "ended", "outlasting":
        client.commit(seats.set_timer("carts", name, seats.delete("gala", "1"), seconds=900))
    client.commit(seats.cancel_timer("carts", "ended"))

    with restored_to(instant, cluster, tmp_path) as (_, lines, send):
        assert [send(it) for it in lines[:2]] == [0, 0]
    assert re.findall(r"warning: the timer (\S+)", capfd.readouterr().err) == ["seats/carts/ended"]


@known_issue("replay-sells-anothers-seat")
def test_a_buyer_whose_hold_is_aborted_does_not_pay_for_anothers_seat(cluster, client, tmp_path):
    hold = seats.put("gala", "1", "held", if_=ABSENT)
    client.commit(hold)
    instant = back_up(cluster, tmp_path)
    client.commit(seats.delete("gala", "1"))
    client.commit(hold)
    client.commit(seats.put("gala", "1", "bob", if_=Equals("held")))

    with restored_to(instant, cluster, tmp_path) as (restored, (_, holding, paying), send):
        assert send(holding) == 3
        send(paying)
        if restored.read(seats.get("gala", "1")).value == "bob":
            raise StillBroken("he has the seat that the first buyer holds")


@known_issue("replay-sells-anothers-seat")
def test_a_cart_whose_payment_is_left_out_lapses_in_its_own_time(cluster, client, tmp_path):
    instant = back_up(cluster, tmp_path)
    lapse = seats.set_timer("gala", "1", seats.delete("gala", "1"), seconds=900)
    client.commit(seats.put("gala", "1", "held"), lapse)
    client.commit(seats.cancel_timer("gala", "1"), seats.put("gala", "1", "bob"))

    with restored_to(instant, cluster, tmp_path) as (restored, (cart, _), send):
        assert send(cart) == 0
        left = restored.read(seats.timer("gala", "1")).due.timestamp() - time.time()
        if left > 3_600:
            raise StillBroken(f"a cart of 15 minutes keeps its seat for {left // 86_400} days")
