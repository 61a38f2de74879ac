"""How the clients of the batched stream use it. Python's client speaks HTTP."""

import time
import uuid
from contextlib import ExitStack, closing

import grpc
import pytest
from xxhash import xxh3_64_intdigest

from drivers import driving, finish
from harness import eventually, seats
from steps import add, on_key
from streams import StreamRelay, pb, services
from wires import Wires

# A call that has waited this long no longer counts against the window.
STUCK = 0.5


@pytest.fixture
def relays(language, cluster):
    if language == "python":
        pytest.skip("it does not use the stream")
    with ExitStack() as stack:
        yield [stack.enter_context(closing(StreamRelay(url))) for url in cluster.urls]


@pytest.fixture
def relayed(language, cluster, relays):
    with driving(language, cluster, [relay.url for relay in relays]) as driver:
        yield driver


def let_it_hear(driver, relays):
    """A client sends no probe until it has the answer to the last."""
    wanted = [relay.probes + 2 for relay in relays]

    def has_heard():
        for read in [driver.start("read", reads=[]) for _ in range(20)]:
            finish(read)
        return all(relay.probes >= count for relay, count in zip(relays, wanted, strict=True))

    eventually("every coordinator to be asked", has_heard)


def sent(relays):
    return [id for relay in relays for id in relay.commits()]


def test_a_client_keeps_to_its_window_and_then_sends_in_batches(relayed, relays, auditor, name):
    for relay in relays:
        relay.window = 5
        relay.hold_commits()
    let_it_hear(relayed, relays)
    began = time.monotonic()
    commits = [relayed.start("commit", ops=[add(name, "n", 1)]) for _ in range(600)]
    # Calls that are stuck keep no others out, and a full window keeps no resolve out.
    eventually("a third window", lambda: any(len(relay.commits()) > 10 for relay in relays))
    assert relayed.call("resolve", id=relayed.new_id())["reason"] == "cancelled"
    # A client may add the calls that are in the network, which on a slow machine can be a few.
    most = max(len(relay.commits()) for relay in relays)
    assert most <= 8 * (1 + (time.monotonic() - began) / STUCK)

    for relay in relays:
        relay.window = 1000
        relay.release_commits()
    outcomes = [finish(commit)["outcome"] for commit in commits]
    assert outcomes == ["committed"] * 600
    assert auditor.read(seats.get(name, "n")).value == 600
    assert max(len(batch) for relay in relays for batch in relay.batches) >= 20


def test_a_commit_that_is_cancelled_while_it_waits_for_room_is_never_sent(relayed, relays, name):
    for relay in relays:
        relay.window = 1
        relay.hold_commits()
    let_it_hear(relayed, relays)
    ops = [add(name, "n", 1)]
    for commit in [relayed.start("commit", ops=ops, cancel_after_ms=100) for _ in range(200)]:
        assert finish(commit)["outcome"] in ("unknown", "unavailable")
    for relay in relays:
        relay.window = 1000
        relay.release_commits()
    let_it_hear(relayed, relays)
    assert len(sent(relays)) < 100


def test_a_commit_that_is_turned_away_comes_back_under_the_same_id(relayed, relays, name):
    let_it_hear(relayed, relays)
    for relay in relays:
        relay.to_turn_away = 3
    answer = relayed.commit(add(name, "n", 1))
    assert answer["outcome"] == "committed"
    assert len(sent(relays)) >= 4
    assert set(sent(relays)) == {uuid.UUID(answer["id"]).bytes}


def test_commits_go_to_their_leaders_and_avoid_a_group_with_none(language, relayed, relays, name):
    if language == "rust":
        pytest.skip("it routes by the cluster file")
    # Of five groups, each coordinator leads one, one is led elsewhere, and one has no leader.
    for index, relay in enumerate(relays):
        places = [pb.Leaders.PLACE_ELSEWHERE] * 4 + [pb.Leaders.PLACE_NOWHERE]
        places[index] = pb.Leaders.PLACE_HERE
        relay.places = places
    let_it_hear(relayed, relays)

    # On a slow machine a client may distrust a coordinator for a moment, and rightly go round it.
    def all_go_straight():
        for relay in relays:
            relay.batches.clear()
        for commit in [relayed.start("commit", ops=[add(name, "n", 1)]) for _ in range(60)]:
            assert finish(commit)["outcome"] == "committed"
        groups = [{xxh3_64_intdigest(id) % 5 for id in relay.commits()} for relay in relays]
        return groups == [{0}, {1}, {2}]

    eventually("sixty commits on end to go straight to their leaders", all_go_straight)


def test_new_ids_keep_to_as_many_groups_as_are_open(language, relayed, relays, name):
    if language == "rust":
        pytest.skip("it routes by the cluster file")

    def groups_used():
        for relay in relays:
            relay.batches.clear()
        for commit in [relayed.start("commit", ops=[add(name, "n", 1)]) for _ in range(60)]:
            assert finish(commit)["outcome"] == "committed"
        return {xxh3_64_intdigest(id) % 6 for id in sent(relays)}

    for relay in relays:
        relay.places = [pb.Leaders.PLACE_NOWHERE] + [pb.Leaders.PLACE_ELSEWHERE] * 5
        relay.open_groups = 2
    eventually("the first two groups with leaders to be used", lambda: groups_used() == {1, 2})
    relays[0].open_groups = 3
    eventually("the highest count to be followed", lambda: groups_used() == {1, 2, 3})


def test_reads_leave_coordinators_that_are_cut_off(relayed, relays):
    let_it_hear(relayed, relays)
    for spared in relays[:2]:
        for relay in relays:
            relay.is_cut_off = relay is not spared
        reads = [relayed.start("read", reads=[], timeout_ms=10_000) for _ in range(10)]
        assert not [it for it in map(finish, reads) if "results" not in it]


def test_a_balancer_is_asked_for_another_coordinator_than_one_that_is_cut_off(
    language, cluster, relays
):
    if language == "rust":
        pytest.skip("it calls the coordinators' own addresses")
    with (
        closing(Wires([relays[0].url])) as balancer,
        driving(language, cluster, URLS=balancer.urls[0]) as driver,
    ):
        driver.read()
        relays[0].is_cut_off, balancer.targets[0] = True, relays[1].url
        eventually("a read", lambda: "results" in driver.call("read", reads=[], timeout_ms=300))


def test_a_late_copy_of_a_release_spares_the_next_pin(cluster, relayed, relays, name):
    assert relayed.call("unpin", key=name) == {}
    release = next(it for relay in relays for it in relay.pins)
    pinned = relayed.call("pin", key=name, for_ms=60_000)["snapshot"]
    address = cluster.urls[0].split("//")[1]
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        services.LedgerlineStub(channel).Read(release)
    assert relayed.call("pin", key=name, for_ms=1_000)["snapshot"] == pinned


def test_a_late_copy_of_a_pin_does_not_undo_its_release(cluster, relayed, relays, name):
    released = relayed.call("pin", key=name, for_ms=60_000)["snapshot"]
    copy = next(it for relay in relays for it in relay.pins if it.pin.name == name)
    assert relayed.call("unpin", key=name) == {}
    address = cluster.urls[0].split("//")[1]
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        services.LedgerlineStub(channel).Read(copy)
    assert relayed.call("pin", key=name, for_ms=1_000)["snapshot"] != released


def test_each_decision_group_is_said_to_be_here_by_its_leader_alone(cluster):
    def places_at(url):
        with grpc.insecure_channel(url.split("//")[1], [("grpc.enable_http_proxy", 0)]) as channel:
            probe = pb.Calls(calls=[pb.Call(leaders=pb.Empty())])
            [message] = services.LedgerlineStub(channel).Stream(iter([probe]))
            return message.replies[0].leaders

    nodes = [it["http"] for it in cluster.nodes.values()]
    for url in cluster.urls:
        told = places_at(url)
        places = {nodes.index(url): pb.Leaders.PLACE_HERE, -1: pb.Leaders.PLACE_NOWHERE}
        # The catalog comes before the decision groups, and the three shards after.
        expected = [places.get(node, pb.Leaders.PLACE_ELSEWHERE) for node in told.nodes[1:-3]]
        assert expected and list(told.decision_groups) == expected


def test_no_value_comes_with_an_abort_that_may_be_another_calls(relayed, relays, name):
    """An id whose votes were lost with a coordinator has that outcome for any content."""
    relayed.commit(on_key("doc.put", name, "d", body='{"count":0}'))
    for relay in relays:
        relay.abort = pb.REASON_UNAVAILABLE
    answer = relayed.call("count", partition=name, key="d", most=9, id=relayed.new_id())
    assert (answer["reason"], answer.get("value")) == ("unavailable", None)


def test_a_client_waits_a_while_for_the_date_and_then_does_without(language, cluster, relays, name):
    for relay in relays:
        relay.is_undated = True
    with driving(language, cluster, [relay.url for relay in relays]) as driver:
        sale = driver.start("commit", ops=[add(name, "n", 1)])
        assert finish(sale)["outcome"] == "committed"
    first_answer = min(it for relay in relays for it in relay.probe_times)
    assert min(it for relay in relays for it in relay.commit_times) - first_answer > 0.9
