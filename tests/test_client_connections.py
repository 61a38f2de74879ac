"""The Python clients' connections, against a coordinator that is played by the test."""

import asyncio
import json
import multiprocessing
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

import ledgerline
from harness import PATIENCE, eventually, seats
from ledgerline import AsyncClient, Client, OutcomeUnknown, Unavailable, new_id

SALE, LOOK = seats.add("A", "sold", 1), seats.get("A", "sold")


def committed(id):
    return 200, {"id": id, "outcome": "committed", "timestamp": "1"}


def absent(_):
    return 200, {"snapshot": "1", "stale": False, "results": [{"value": None, "version": None}]}


@contextmanager
def coordinator(about_ids=committed, reads=absent, before=lambda: None):
    """Yields its address, and the caller's port for each request so far."""
    ports = []

    class Handler(BaseHTTPRequestHandler):
        protocol_version, wbufsize = "HTTP/1.1", -1

        def do_POST(self):
            ports.append(self.client_address[1])
            before()
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"] or 0)) or "{}")
            if self.path.startswith("/v1/transactions"):
                status, answer = about_ids(body.get("id") or self.path.split("/")[3][:36])
            else:
                status, answer = reads(None) if self.path == "/v1/reads" else (200, {})
            self.send_response(status)
            self.send_header("Content-Length", len(content := json.dumps(answer).encode()))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST

        def log_message(self, *_):
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

        def handle_error(self, *_):
            pass

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}", ports
        finally:
            server.shutdown()


@contextmanager
def stuck_reads():
    """A coordinator whose shard is away."""
    back = threading.Event()
    with coordinator(reads=lambda _: back.wait() and absent(_)) as played:
        try:
            yield played
        finally:
            back.set()


def in_child(work):
    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join(PATIENCE)
    assert child.exitcode == 0


def test_a_forked_process_has_connections_of_its_own_and_leaves_the_parents_open():
    with coordinator() as (url, ports), Client(url, timeout=PATIENCE) as client:
        client.commit(SALE)
        in_child(lambda: (client.commit(SALE), client.close()))
        client.commit(SALE)
    assert ports[0] == ports[-1] and len(set(ports)) == 2


def test_so_it_has_with_asyncio_and_so_has_a_later_event_loop():
    async def parent():
        await client.commit(SALE)
        in_child(lambda: asyncio.run(client.commit(SALE)))
        await client.commit(SALE)

    with coordinator() as (url, ports):
        client = AsyncClient(url, timeout=PATIENCE)
        asyncio.run(parent())
        asyncio.run(client.commit(SALE))
    assert ports[0] == ports[-2] and len(set(ports)) == 3


FIRST_CALLS = """
import asyncio, sys
from ledgerline import AsyncClient, Client, Kv

blocking, other, sale = Client(sys.argv[1]), AsyncClient(sys.argv[1]), Kv("s").add("A", "n", 1)
before = set(sys.modules)
blocking.commit(sale)
asyncio.run(other.commit(sale))
print(*sorted(set(sys.modules) - before))
"""


def test_a_call_imports_nothing_since_a_fork_meanwhile_would_inherit_the_lock():
    with coordinator() as (url, _):
        command = [sys.executable, "-c", FIRST_CALLS, url.replace("127.0.0.1", "localhost")]
        assert subprocess.check_output(command, text=True).split() == []


@pytest.mark.parametrize(
    "stray",
    [
        committed(new_id()),
        committed(None),
        (409, {"id": new_id(), "outcome": "aborted", "reason": "busy", "op": None}),
        (409, {"detail": "a proxy's own"}),
        (200, {"snapshot": "1", "stale": False, "results": []}),
    ],
)
def test_the_answer_to_another_request_is_no_answer(stray):
    with coordinator(lambda _: stray, lambda _: stray) as (url, _):
        for kind, run in [(Client, lambda it: it), (AsyncClient, asyncio.run)]:
            client, id = kind(url, timeout=0.2), new_id()
            with pytest.raises(OutcomeUnknown):
                run(client.commit(SALE, id=id))
            for ask in (client.lookup, client.resolve):
                with pytest.raises(OutcomeUnknown):
                    run(ask(id))
            with pytest.raises(Unavailable):
                run(client.read(LOOK))


def test_an_id_may_be_spelled_in_any_way_that_the_cluster_takes(client):
    id = new_id()
    client.commit(SALE, id=id.upper())
    assert client.resolve(id.replace("-", "")).timestamp == client.lookup(id).timestamp


def test_an_id_that_can_never_be_resolved_says_so(client):
    ancient = "00000000" + new_id()[8:]
    for call in (client.lookup, client.resolve, lambda id: client.commit(SALE, id=id)):
        with pytest.raises(ledgerline.Unresolvable) as caught:
            call(ancient)
        assert caught.value.status == 410
    with pytest.raises(ledgerline.Unresolvable, match="UUID"):
        client.resolve("nonsense")


def test_calls_that_are_cancelled_at_any_step_use_nothing_up():
    async def main(url):
        async with AsyncClient(url, timeout=PATIENCE / 6) as client:
            for steps in [*range(20)] * 8:
                calls = [asyncio.create_task(client.read(LOOK)) for _ in range(16)]
                for _ in range(steps):
                    await asyncio.sleep(0)
                for call in calls:
                    call.cancel()
                await asyncio.wait(calls)
                assert all(call.cancelled() for call in calls)
            await client.resolve((await client.commit(SALE)).id)

    with stuck_reads() as (url, _):
        asyncio.run(main(url))


def test_tasks_that_wait_for_one_shard_hold_up_no_others():
    async def main(url):
        async with AsyncClient(url, timeout=PATIENCE) as client:
            crowd = [asyncio.create_task(client.read(LOOK)) for _ in range(250)]
            await asyncio.sleep(0)
            await client.resolve((await client.commit(SALE)).id)
            assert not any(call.done() for call in crowd)

    with stuck_reads() as (url, _):
        asyncio.run(main(url))


def test_threads_that_wait_for_one_shard_hold_up_no_others(monkeypatch):
    monkeypatch.setattr("ledgerline._calls.PATIENCE", PATIENCE)
    with ThreadPoolExecutor(120) as pool, stuck_reads() as (url, ports):
        client = Client(url, timeout=2 * PATIENCE)
        crowd = [pool.submit(client.read, LOOK) for _ in range(120)]
        eventually("every read to be sent", lambda: len(set(ports)) == len(crowd))
        client.resolve(client.commit(SALE).id)
        assert not any(call.done() for call in crowd)


def each_call(url):
    def make(run, call, *arguments):
        return run(call(*arguments))

    for kind, run in [(Client, lambda it: it), (AsyncClient, asyncio.run)]:
        for call, argument in [(kind.commit, SALE), (kind.resolve, new_id()), (kind.read, LOOK)]:
            client = kind(url, timeout=PATIENCE / 2)
            yield partial(make, run, call, client, argument)


def test_a_long_outage_does_not_make_the_client_slow_to_ask_again(monkeypatch):
    """If every wait were twice the last, the time would be up before the outage is."""
    monkeypatch.setattr("ledgerline._calls.PATIENCE", 0.02)
    monkeypatch.setattr("ledgerline._calls.back_off", lambda _: 0.0)
    over = threading.Event()
    with coordinator(before=lambda: len(ports) <= 16 and over.wait()) as (url, ports):
        try:
            for call in each_call(url):
                ports.clear()
                call()
        finally:
            over.set()


def test_answers_are_heard_however_slow_all_of_them_are():
    with coordinator(before=lambda: time.sleep(2.5)) as (url, _), ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda call: call(), each_call(url)))
