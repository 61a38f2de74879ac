"""What every client does when answers are lost, callers leave and coordinators fail."""

import socket
import uuid

import pytest

from drivers import driving, finish
from harness import PATIENCE, dev, eventually, seats
from ledgerline import Client
from sale import Sale
from steps import add


@pytest.fixture
def wired(language, cluster, wires):
    with driving(language, cluster, wires.urls) as driver:
        driver.read()
        yield driver


def counter(auditor, name):
    found = auditor.read(seats.get(name, "n"))
    return found and found.value


def test_a_commit_whose_answer_is_lost_is_resent_and_happens_once(wired, wires, auditor, name):
    wires.lose_answers()
    commit = wired.start("commit", ops=[add(name, "n", 1)])
    eventually("the commit", lambda: counter(auditor, name))
    assert not commit.done()
    wires.mend()
    answer = finish(commit)
    assert answer["outcome"] == "committed"
    assert auditor.lookup(answer["id"]).timestamp == answer["timestamp"]
    assert counter(auditor, name) == 1


def test_a_commit_with_no_answer_by_its_deadline_is_unknown(wired, wires, auditor, name):
    wires.lose_answers()
    answer = wired.commit(add(name, "n", 1), timeout_ms=1000)
    assert answer["outcome"] == "unknown"
    wires.mend()
    outcome = wired.call("resolve", id=answer["id"])["outcome"]
    assert (outcome, counter(auditor, name)) in [("committed", 1), ("aborted", None)]


def test_an_answer_about_another_id_is_not_believed(wired, wires, name):
    id, other = uuid.UUID(wired.new_id()), uuid.UUID(wired.new_id())
    assert wired.call("resolve", id=str(id))["outcome"] == "aborted"
    wires.alter_answers = lambda data: data.replace(id.bytes, other.bytes).replace(
        str(id).encode(), str(other).encode()
    )
    answer = wired.commit(add(name, "n", 1), id=str(id), timeout_ms=500)
    assert (answer["outcome"], answer["id"]) == ("unknown", str(id))


def test_cancelled_commits_are_unknown_and_leave_the_client_working(wired, wires, auditor, name):
    ids = [wired.new_id() for _ in range(300)]
    wires.lose_answers()
    # With so long a timeout, only the cancelling can end them before `finish` gives up.
    times = {"cancel_after_ms": 200, "timeout_ms": 10_000 * PATIENCE}
    commits = [wired.start("commit", ops=[add(name, "n", 1)], id=id, **times) for id in ids]
    assert {finish(commit)["outcome"] for commit in commits} == {"unknown"}
    wires.mend()
    resolves = [wired.start("resolve", id=id, timeout_ms=times["timeout_ms"]) for id in ids]
    outcomes = [finish(resolve)["outcome"] for resolve in resolves]
    assert set(outcomes) <= {"committed", "aborted"}
    assert wired.commit(add(name, "n", 1), timeout_ms=times["timeout_ms"])["outcome"] == "committed"
    assert counter(auditor, name) == outcomes.count("committed") + 1


def test_a_body_that_returns_before_its_read_is_answered_commits_nothing(
    language, wired, wires, auditor, name
):
    if language == "rust":
        pytest.skip("a read borrows its transaction, so such a body does not compile")
    wires.lose_answers()
    answer = wired.call("stray", ops=[add(name, "n", 1)], for_ms=500, timeout_ms=10_000)
    assert "the body returned before" in answer["outcome"]
    assert counter(auditor, name) is None


def test_a_client_that_reaches_nobody_says_why(language, cluster, wires, name):
    wires.close()
    with driving(language, cluster, wires.urls) as driver:

        def says_why():
            answer = driver.call("read", reads=[], timeout_ms=300)
            assert answer["outcome"] == "unavailable"
            return any(words in answer["detail"].lower() for words in ("refused", "connecterror"))

        eventually("the connection's error", says_why)
        assert driver.commit(add(name, "n", 1), timeout_ms=200)["outcome"] in (
            "unavailable",
            "unknown",
        )


def test_closing_lets_the_process_exit_despite_a_feed_and_a_frozen_coordinator(
    language, secure_cluster
):
    """`driving` waits for the exit."""
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        urls = [*secure_cluster.urls[:2], f"https://127.0.0.1:{frozen.getsockname()[1]}"]
        with driving(language, secure_cluster, urls) as driver:
            now = driver.call("read", reads=[])["snapshot"]
            driver.start("changes", snapshot=now, id=driver.new_id())
            assert driver.read() == []


def test_a_sale_outlives_a_frozen_coordinator_and_then_a_killed_one(language, tmp_path):
    with dev(tmp_path / "cluster") as cluster, driving(language, cluster) as driver:
        nodes = {it["http"]: name for name, it in cluster.nodes.items()}
        frozen, killed, spared = cluster.urls
        with Client([spared], timeout=PATIENCE) as auditor:

            def begin():
                sale = Sale(auditor)
                tally = sale.start(driver, callers=64, seconds=1.5)
                eventually("the first sales", sale.paid_for)
                return sale, tally

            def end(sale, tally):
                sale.audit(finish(tally))
                later = [driver.start("commit", ops=[add("later", "n", 1)]) for _ in range(30)]
                assert {finish(commit)["outcome"] for commit in later} == {"committed"}

            under_way = begin()
            with cluster.paused(nodes[frozen]):
                end(*under_way)
            under_way = begin()
            cluster.kill(nodes[killed])
            end(*under_way)
