"""The change feed. A driver's `changes` follows it from `snapshot` until it hears of `id`."""

import socket

from drivers import driving, finish
from harness import seats
from ledgerline import Equals
from steps import on_key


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


def test_a_page_and_a_read_pass_a_link_on_which_each_takes_four_seconds(
    language, cluster, wires, auditor, name
):
    keys, start = "abcdefgh", auditor.read_all().snapshot
    large = auditor.commit(*(seats.put(name, key, "x" * 250_000) for key in keys))
    wires.narrow(500_000)
    with driving(language, cluster, wires.urls) as driver:
        feed = driver.start("changes", snapshot=start, id=large.id, timeout_ms=30_000)
        items = driver.read(*(on_key("kv.get", name, key) for key in keys), timeout_ms=30_000)
        assert [len(it["text"]) for it in items] == [250_000] * 8
        assert finish(feed)["results"][0] == [large.id, 8]


def test_a_feed_with_a_short_timeout_passes_a_silent_coordinator(language, cluster, auditor, name):
    start, sale = auditor.read_all().snapshot, auditor.commit(seats.add(name, "n", 1))
    # Nobody accepts its connections, which is how a frozen process looks.
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        # Rust's feed begins at the last.
        urls, silent = cluster.urls.copy(), -1 if language == "rust" else 0
        urls[silent] = f"http://127.0.0.1:{frozen.getsockname()[1]}"
        with driving(language, cluster, urls) as driver:
            driver.read()
            answer = driver.call("changes", snapshot=start, id=sale.id, timeout_ms=2_900)
    assert answer["results"][0] == [sale.id, 1]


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
