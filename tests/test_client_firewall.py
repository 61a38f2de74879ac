"""Coordinators that the Python client has learnt of, but cannot reach, fail none of its calls.

The calls do no I/O of their own, so the network and the clock are played here.
"""

import time
from contextlib import suppress

import pytest

from ledgerline import Unavailable
from ledgerline._calls import Cluster
from ledgerline._coordinators import COORDINATORS_PATH, LAYOUT_HEADER, Coordinators
from ledgerline._sends import Answer, Send, Silence, Start, Wait

ADDRESSES = [f"127.0.0.1:{port}" for port in range(1, 13)]
GIVEN, *LEARNT = [f"http://{it}" for it in ADDRESSES]
# The delay of a coordinator that is up, and reaches no other.
CUT_OFF = 1e9


class Flight:
    def __init__(self, network, send):
        delay = network.delays.get(send.coordinator, float("inf"))
        if send.path in ("/healthz", "/readyz") and send.coordinator in network.delays:
            delay = 0
        body = {"results": [], "snapshot": "1", "stale": False}
        if send.path == COORDINATORS_PATH:
            body = {"addresses": network.listed, "cluster": "c", "version": "1", "authorities": ""}
        elif send.path.startswith("/v1/changes"):
            body = {"transactions": [], "through": "1"}
        self.end = network.now + min(delay, send.timeout)
        self.reply = Answer(200, body, {LAYOUT_HEADER: str(network.listed)})
        if send.path == "/readyz" and network.delays.get(send.coordinator) == CUT_OFF:
            self.reply = send.reply(503, None, {})
        if delay > send.timeout or network.now < network.silent_until:
            self.end, self.reply = network.now + send.timeout, Silence("timeout", timed_out=True)

    def done(self):
        return time.monotonic() >= self.end

    def result(self):
        return self.reply

    def cancel(self):
        pass


class Network:
    def __init__(self, given):
        self.now, self.silent_until, self.delays = 0, 0, {GIVEN: 0.001}
        self.cluster, self.listed = Cluster(Coordinators(given, None, None), 10), ADDRESSES

    def remove(self, url):
        self.listed = [it for it in self.listed if f"http://{it}" != url]

    def read(self, call=None):
        """Returns how long it took."""
        call, result, began = call or self.cluster.read([], None), None, self.now
        with suppress(StopIteration):
            while True:
                match step := call.send(result):
                    case Send():
                        flight = Flight(self, step)
                        self.now, result = flight.end, flight.reply
                    case Start():
                        result = Flight(self, step.send)
                    case Wait():
                        self.now = max(self.now, min(step.pending.end, self.now + step.at_most))
                    case _:
                        self.now += step
        return self.now - began


def in_use(monkeypatch, *given):
    network = Network(given)
    monkeypatch.setattr(time, "monotonic", lambda: network.now)
    network.read()
    return network


@pytest.fixture
def network(monkeypatch):
    """The learnt ones get calls only if a given coordinator has been removed."""
    network = in_use(monkeypatch, GIVEN, LEARNT[-1])
    network.remove(LEARNT[-1])
    network.read()
    return network


def test_a_slow_coordinator_is_not_left_for_one_that_has_never_answered(network):
    network.delays[GIVEN] = 0.5
    assert [network.read() for _ in range(20)] == pytest.approx([0.5] * 20)


def test_a_call_soon_returns_to_the_given_coordinator_after_a_silence(network):
    network.silent_until = network.now + 0.5
    assert network.read() < 2.5


def test_a_slow_answer_of_the_given_coordinator_is_waited_for(network):
    network.delays[GIVEN] = 1.5
    assert network.read() < 4


def test_short_calls_find_a_learnt_coordinator_and_stay_with_it(network):
    network.delays, network.cluster.timeout = {LEARNT[1]: 0.001}, 0.5
    for _ in range(3):
        with suppress(Unavailable):
            network.read()
    assert [network.read() for _ in range(20)] == pytest.approx([0.001] * 20)


def test_short_calls_hear_that_the_only_given_coordinator_was_removed_in_silence(monkeypatch):
    network = in_use(monkeypatch, GIVEN)
    network.delays, network.cluster.timeout = {LEARNT[1]: 0.001}, 0.5
    for _ in range(20):
        with pytest.raises(Unavailable):
            network.read()
    network.remove(GIVEN)
    for _ in range(3):
        with suppress(Unavailable):
            network.read()
    assert [network.read() for _ in range(20)] == pytest.approx([0.001] * 20)


def beginning_with(monkeypatch, delays):
    """All twelve were given. The first have these delays, and the rest are well."""
    urls = [GIVEN, *LEARNT]
    network = Network(urls)
    monkeypatch.setattr(time, "monotonic", lambda: network.now)
    network.delays = dict.fromkeys(urls, 0.001) | dict(zip(urls, delays, strict=False))
    network.cluster._favourite.index = 0
    return network


def test_neighbours_that_are_cut_off_cost_a_read_a_second_each(monkeypatch):
    assert beginning_with(monkeypatch, [CUT_OFF] * 5).read() < 6


def test_a_feed_with_a_short_timeout_passes_a_frozen_coordinator(monkeypatch):
    network = beginning_with(monkeypatch, [])
    del network.delays[GIVEN]
    network.cluster.timeout = 0.5
    assert network.read(network.cluster.changes(None, (), None)) < 2.5
