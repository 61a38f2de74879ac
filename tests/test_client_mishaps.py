"""What goes wrong inside the application's own process misleads no caller of the Python client."""

import _strptime
import os
import signal
import socket
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

import httpx
import pytest

from harness import PATIENCE, seats
from ledgerline import Client, OutcomeUnknown, Unavailable
from ledgerline._calls import Favourite
from ledgerline._window import Window


def no_thread(*_):
    raise RuntimeError("can't start new thread")


def fail_after_the_first_send(monkeypatch, failure):
    send, failures = httpx.Client.send, [failure]

    def send_and_fail(*arguments, **options):
        response = send(*arguments, **options)
        if failures:
            raise failures.pop()
        return response

    monkeypatch.setattr(httpx.Client, "send", send_and_fail)


def test_a_late_answer_is_asked_for_again_though_no_thread_can_start(client, monkeypatch):
    fail_after_the_first_send(monkeypatch, httpx.ReadTimeout("late"))
    monkeypatch.setattr(threading.Timer, "start", no_thread)
    client.commit(seats.add("p", "n", 1))
    assert client.read(seats.get("p", "n")).value == 1


def test_a_crowd_commits_though_no_thread_can_start(client, monkeypatch):
    monkeypatch.setattr(threading.Timer, "start", no_thread)
    with ThreadPoolExecutor(32) as threads:
        list(threads.map(lambda _: client.commit(seats.add("p", "n", 1)), range(200)))
    assert client.read(seats.get("p", "n")).value == 200


def test_a_full_window_lets_calls_through_though_no_timer_can_be_set():
    window, tickets = Window(1, 1.0, no_thread), [Future() for _ in range(3)]
    for ticket in tickets:
        window.enter(ticket)
    for ticket in tickets:
        assert ticket.result(0) is None
        window.leave(ticket, True)


def test_any_failure_after_a_send_gives_the_id_to_resolve(client, monkeypatch):
    fail_after_the_first_send(monkeypatch, MemoryError())
    with pytest.raises(OutcomeUnknown) as unknown:
        client.commit(seats.add("p", "n", 1))
    assert isinstance(unknown.value.__cause__, MemoryError)
    assert client.resolve(unknown.value.id).timestamp == client.read(seats.get("p", "n")).version


def test_calls_with_short_timeouts_do_not_all_go_to_one_silent_coordinator():
    with socket.create_server(("127.0.0.1", 0)) as a, socket.create_server(("127.0.0.1", 0)) as b:
        with Client([f"127.0.0.1:{it.getsockname()[1]}" for it in (a, b)], timeout=0.5) as client:
            for _ in range(2):
                with pytest.raises(OutcomeUnknown):
                    client.resolve(client.new_id())
        for listener in (a, b):
            listener.settimeout(1)
            with listener.accept()[0] as connection:
                assert connection.recv(4) == b"POST"


def test_a_call_that_is_given_up_does_not_leave_a_coordinator_that_answers_others(monkeypatch):
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    favourite = Favourite(3)
    favourite.note_answer(1, 0.01)
    favourite.note_silence(1, since=90.0)
    assert favourite.index == 1


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_child_reads_dates_though_it_was_forked_while_a_thread_parsed_one(client):
    client.commit(seats.set_timer("p", "t", seats.delete("p", "k"), seconds=600))
    with _strptime._cache_lock:
        if not (child := os.fork()):
            try:
                signal.alarm(int(PATIENCE))
                os._exit(0 if client.read(seats.timer("p", "t")).due.tzinfo else 1)
            finally:
                os._exit(2)
    assert os.waitpid(child, 0)[1] == 0


def test_a_connection_is_not_used_again_after_a_timeout_at_its_coordinator(cluster, monkeypatch):
    """Through a balancer, it would go on reaching a coordinator that is cut off."""
    send, connections = httpx.Client.send, []

    def first_is_cut_off(connection, request, **options):
        connections.append(connection)
        if connection is connections[0]:
            return httpx.Response(504, json={"detail": "no answer in time"})
        return send(connection, request, **options)

    monkeypatch.setattr(httpx.Client, "send", first_is_cut_off)
    with Client(cluster.urls[0]) as client:
        assert client.read(seats.get("p", "n")) is None
    assert connections.count(connections[0]) == 1


def test_a_last_try_that_runs_out_of_time_does_not_hide_the_cause(monkeypatch):
    failures = [httpx.ConnectError("a bad certificate")]

    def fail(_, request, **__):
        if failures:
            raise failures.pop()
        time.sleep(request.extensions["timeout"]["connect"])
        raise httpx.ConnectTimeout("")

    monkeypatch.setattr(httpx.Client, "send", fail)
    with Client("db.invalid", timeout=0.9) as client, pytest.raises(Unavailable, match="certific"):
        client.read_all()
