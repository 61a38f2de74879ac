"""The Python client, while nodes die and answers get lost."""

import asyncio
import socket
import socketserver
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from urllib.parse import urlsplit

import httpx
import pytest

from harness import PATIENCE, dev, eventually, orders, seats
from ledgerline import Aborted, AsyncClient, Client, Error, OutcomeUnknown, Unavailable
from ledgerline._calls import Favourite
from ledgerline._ids import new_id_among

WRITERS = 8


def sale(name):
    """Nothing but its id stops this from taking effect twice."""
    return seats.add("A", "sold", 1), orders.put("all", name, {})


@pytest.mark.parametrize("group", ["decision-0", "catalog", "seats-0"])
def test_every_commit_counts_once_through_a_leaders_death(cluster, client, group):
    sold, stop = [], threading.Event()

    def blocking(writer):
        while not stop.is_set():
            client.commit(*sale(name := f"sync-{writer}-{len(sold)}"))
            sold.append(name)

    async def concurrent():
        async def write(writer):
            while not stop.is_set():
                await client.commit(*sale(name := f"async-{writer}-{len(sold)}"))
                sold.append(name)

        async with AsyncClient(cluster.urls, timeout=PATIENCE) as client:
            await asyncio.gather(*map(write, range(WRITERS)))

    def until_more_are_sold():
        goal = len(sold) + 100
        eventually("sales", lambda: len(sold) >= goal or any(it.done() for it in writers))

    with ThreadPoolExecutor(WRITERS + 1) as pool:
        writers = [pool.submit(blocking, writer) for writer in range(WRITERS)]
        writers.append(pool.submit(asyncio.run, concurrent()))
        try:
            until_more_are_sold()
            cluster.kill(cluster.leader(group))
            until_more_are_sold()
        finally:
            stop.set()
    for writer in writers:
        writer.result()
    assert client.read(seats.get("A", "sold")).value == len(sold)
    assert [item.key for item in client.scan(orders.scan("all"))] == sorted(sold)


def test_a_coordinator_that_hangs_is_passed_over(cluster, client, monkeypatch):
    hung = cluster.leader("decision-0")
    monkeypatch.setattr(
        "random.randrange", lambda _: cluster.urls.index(cluster.nodes[hung]["http"])
    )
    with cluster.paused(hung), Client(cluster.urls, timeout=PATIENCE) as unlucky:
        unlucky.commit(*sale("only"))
    assert client.read(seats.get("A", "sold")).value == 1


@contextmanager
def losing_answers(url, count):
    """A proxy that delivers every request, and hangs up in place of the first `count` answers."""
    target, lost = urlsplit(url), []

    def copy(source, sink):
        while data := source.recv(65536):
            sink.sendall(data)

    class Link(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((target.hostname, target.port)) as server:
                threading.Thread(target=copy, args=(self.request, server), daemon=True).start()
                if len(lost) < count:
                    lost.append(server.recv(65536))
                else:
                    copy(server, self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Link) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{proxy.server_address[1]}", lost
        finally:
            proxy.shutdown()


def test_a_lost_answer_is_asked_for_again_under_the_same_id(cluster, client):
    with losing_answers(cluster.urls[0], 3) as (url, lost), Client(url, timeout=PATIENCE) as far:
        far.commit(*sale("only"))
    assert len(lost) == 3
    assert client.read(seats.get("A", "sold")).value == 1


def test_a_commit_that_is_never_answered_is_unknown_and_no_error(cluster, client):
    runs = []
    with losing_answers(cluster.urls[0], 1000) as (url, _), Client(url, timeout=2) as far:
        with pytest.raises(OutcomeUnknown) as caught:
            far.transact(lambda txn: runs.append(txn.write(*sale("only"))))
    assert len(runs) == 1 and not isinstance(caught.value, Error)
    assert settled_as_committed(client, caught.value.id) == bool(
        client.read(seats.get("A", "sold"))
    )


def test_without_a_majority_nothing_is_called_aborted(cluster, client):
    with Client(cluster.urls, timeout=1) as hasty:
        with cluster.paused(*cluster.group("decision-0")["members"][1:]):
            with pytest.raises(OutcomeUnknown) as caught:
                hasty.commit(*sale("only"))
            with pytest.raises(OutcomeUnknown):
                hasty.resolve(caught.value.id)
    assert settled_as_committed(client, caught.value.id) == bool(
        client.read(seats.get("A", "sold"))
    )


def test_what_was_never_sent_is_an_error():
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        with Client(f"127.0.0.1:{unused.getsockname()[1]}", timeout=0.2) as client:
            with pytest.raises(Unavailable, match="refused"):
                client.commit(*sale("only"))


def test_a_commit_for_which_there_was_no_room_is_sent_again(cluster, client):
    """Unfinished uploads take all of a coordinator's room for them, until they are hung up on."""
    url = urlsplit(cluster.urls[0])
    head = b"POST /v1/transactions HTTP/1.0\r\nContent-Length: 4194304\r\n\r\n"
    large = [seats.put("A", str(number), "x" * 200_000) for number in range(18)]
    with ExitStack() as uploads, Client(cluster.urls[0], timeout=PATIENCE) as crowded:
        for size in [4_000_000] * 36 + [100_000] * 50:
            upload = uploads.enter_context(socket.create_connection((url.hostname, url.port)))
            with suppress(OSError):
                upload.sendall(head + b" " * size)
        release = threading.Timer(2, uploads.close)
        release.start()
        try:
            crowded.commit(*large)
        finally:
            release.join()


def settled_as_committed(client, id):
    try:
        return bool(client.resolve(id))
    except Aborted:
        return False


def test_new_ids_avoid_a_decision_group_that_is_down(tmp_path):
    with dev(tmp_path / "dev-cluster", "--shape", "coordinators=6,groups=2") as cluster:
        url = cluster.urls[0]

        def ask(path, body):
            return httpx.post(url + path, json=body, trust_env=False, timeout=PATIENCE)

        def deciding():
            return ask("/v1/reads", {"reads": []}).headers.get("ledgerline-deciding")

        # A new coordinator also says "10", until it has heard of the second group's leader.
        for only in ["10", "01"]:
            first = {"id": new_id_among(only), "ops": [seats.add("B", "sold", 1).json]}
            assert ask("/v1/transactions", first).status_code == 200
        eventually("the coordinator to offer both groups", lambda: deciding() is None)
        cluster.kill(*cluster.group("decision-1")["members"][1:])
        eventually("the coordinator to miss the group", lambda: deciding() == "10")
        with Client(url, timeout=PATIENCE) as client:
            client.read(seats.get("A", "sold"))
            for number in range(20):
                client.commit(*sale(f"client-{number}"))
                ops = [op.json for op in sale(f"server-{number}")]
                assert ask("/v1/transactions", {"ops": ops}).status_code == 200
            assert client.read(seats.get("A", "sold")).value == 40


def test_a_coordinator_is_left_for_being_slow_again_and_again_but_not_for_a_hiccup():
    favourite = Favourite(3)
    for seconds in [0.005, 0.9, 0.9, 0.01, 0.08, 0.08, 0.08, 0.08]:
        favourite.note_answer(2, seconds)
        assert favourite.index == 2
    favourite.note_answer(2, 0.08)
    assert favourite.index == 0
