"""The change feed. A driver's `changes` follows it from `snapshot` until it hears of `id`."""

from drivers import driving, finish
from harness import seats
from ledgerline import Equals


def test_the_feed_has_each_commit_once_though_its_connections_fall_silent(
    language, cluster, wires, auditor, name
):
    start, last = auditor.commit(seats.put(name, "start", "")), auditor.new_id()
    with driving(language, cluster, wires.urls) as driver:
        driver.read()
        feed = driver.start("changes", snapshot=start.timestamp, id=last)
        commits = [auditor.commit(seats.add(name, "n", 1)) for _ in range(20)]
        driver.read()
        wires.lose_answers()
        commits += [auditor.commit(seats.add(name, "n", 1)) for _ in range(100)]
        wires.mend()
        auditor.commit(seats.add(name, "n", 1), seats.delete(name, "start"), id=last)
        heard = finish(feed)["results"]
    assert heard == [[it.id, 1] for it in commits] + [[last, 2]]


def test_a_cursor_that_was_never_issued_is_rejected(driver):
    answer = driver.call("changes", snapshot="7fffffffffffffff", id=driver.new_id())
    assert (answer["outcome"], answer["field"]) == ("rejected", "after")


def test_python_hears_large_numbers_as_integers(auditor, name):
    large, start = 2**53 + 1, auditor.commit(seats.put(name, "start", "")).timestamp
    add = seats.add(name, "n", large, min=-large, max=large)
    ops = [add, seats.check(name, "n", if_=Equals(large))]
    ops.append(seats.set_timer(name, "later", add, seconds=3_600))
    sent = auditor.commit(*ops)
    heard = (it for page in auditor.changes(start) for it in page.transactions)
    assert next(it.ops for it in heard if it.id == sent.id) == [op.json for op in ops]
