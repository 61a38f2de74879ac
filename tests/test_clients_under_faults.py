"""What the Python clients and `ledgerline send` tell their callers, against what the stores hold.

Threads, forked processes and asyncio tasks buy while nodes are killed and paused, and their own
links are cut. A fault lasts until so many purchases have ended, and no check looks at the time.
"""

import asyncio
import itertools
import json
import multiprocessing
import random
import socket
import socketserver
import subprocess
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from harness import BINARY, PATIENCE, eventually, payments, running, seats
from ledgerline import ABSENT, Aborted, AsyncClient, Client, Error, OutcomeUnknown, new_id

FORK = multiprocessing.get_context("fork")
WAYS = ["commit", "commit with id", "transact", "transact with id"]
# Short, so that faults outlast calls.
TIMEOUT = 1.3


class Links:
    """A proxy before each coordinator. What a cut holds up arrives after its sender has left."""

    def __init__(self, stack, urls):
        self._whole, self._loses_answers = threading.Event(), False
        self._whole.set()
        self.urls = [self._serve(stack, urlsplit(url)) for url in urls]

    @contextmanager
    def cut(self):
        self._whole.clear()
        try:
            yield
        finally:
            self._whole.set()

    @contextmanager
    def losing_answers(self):
        self._loses_answers = True
        yield
        self._loses_answers = False

    def _serve(self, stack, target):
        def forward(caller, server):
            with suppress(OSError):
                while data := caller.recv(65536):
                    self._whole.wait()
                    server.sendall(data)
                # A coordinator drops the request of a caller who has hung up, so say that later.
                time.sleep(0.2)
                server.shutdown(socket.SHUT_RDWR)

        def handle(caller, *_):
            with suppress(OSError), socket.create_connection((target.hostname, target.port)) as to:
                threading.Thread(target=forward, args=(caller, to), daemon=True).start()
                while (data := to.recv(65536)) and not (self._loses_answers and coin(0.7)):
                    caller.sendall(data)

        proxy = stack.enter_context(Proxy(("127.0.0.1", 0), handle))
        threading.Thread(target=proxy.serve_forever, args=[0.01], daemon=True).start()
        stack.callback(proxy.shutdown)
        return f"127.0.0.1:{proxy.server_address[1]}"


class Proxy(socketserver.ThreadingTCPServer):
    daemon_threads, request_queue_size = True, 256


def coin(chance):
    return random.random() < chance


@dataclass
class Purchase:
    """Nothing but the client stops it from being paid twice. One in four wants a sold seat."""

    way: str
    name: str = field(default_factory=new_id)
    reads: bool = field(default_factory=lambda: coin(0.5))
    wants_sold_seat: bool = field(default_factory=lambda: coin(0.25))
    runs: int = 0
    # For each call: "paid" and its value, "unpaid", or "unknown" and the id to ask about.
    told: list = field(default_factory=list)

    def ops(self):
        seat = seats.put("A", "sold", "again", if_=ABSENT)
        payment = payments.transfer("bank", "gala", 1, memo=f"{self.name} {self.runs}")
        return seat if self.wants_sold_seat else seats.add("A", "standing", 1), payment

    def write(self, txn):
        self.runs += 1
        txn.write(*self.ops())
        return self.runs

    def calls(self, client, body):
        """Under a saved id, the caller tries again whatever it was told, as after a crash."""
        id = self.name if self.way.endswith("id") else None
        for _ in range(2 if id else 1):
            if self.way.startswith("commit"):
                yield lambda: client.commit(*self.ops(), id=id)
            else:
                yield lambda: client.transact(body, id=id)

    @contextmanager
    def noting_failures(self):
        try:
            yield
        except OutcomeUnknown as unknown:
            self.told.append(("unknown", unknown.id))
        except Error:
            self.told.append(("unpaid", None))
        except asyncio.TimeoutError:
            self.told.append(("unknown", self.name if self.way.endswith("id") else None))


def buy(client):
    def body(txn):
        if purchase.reads:
            txn.read(seats.get("A", "sold"))
        return purchase.write(txn)

    purchase = Purchase(random.choice(WAYS))
    for call in purchase.calls(client, body):
        with purchase.noting_failures():
            purchase.told.append(("paid", call()))
    return purchase


async def buy_impatiently(client):
    async def body(txn):
        if purchase.reads:
            await txn.read(seats.get("A", "sold"))
        return purchase.write(txn)

    purchase = Purchase(random.choice(WAYS))
    for call in purchase.calls(client, body):
        with purchase.noting_failures():
            patience = random.choice([random.uniform(0, 0.05), PATIENCE])
            purchase.told.append(("paid", await asyncio.wait_for(call(), patience)))
    return purchase


def buy_by_command(cluster):
    purchase = Purchase("send")
    body = {"id": purchase.name, "timeout_ms": 1000, "ops": [op.json for op in purchase.ops()]}
    options = {"env": cluster.env, "capture_output": True, "text": True}
    code = subprocess.run([BINARY, "send", "-"], input=json.dumps(body), **options).returncode
    purchase.told.append(({0: "paid", 3: "unpaid", 4: "unknown"}[code], purchase.name))
    return purchase


@contextmanager
def buyers(cluster, urls, purchases):
    """Yields a function that waits until so many more purchases have ended."""
    stop, ended = FORK.Event(), FORK.Value("i")
    shared, shared_async = Client(urls, timeout=TIMEOUT), AsyncClient(urls, timeout=TIMEOUT)

    def each_turn():
        while not stop.is_set():
            yield
            with ended.get_lock():
                ended.value += 1

    def blocking():
        return [buy(shared) for _ in each_turn()]

    def commands():
        return [buy_by_command(cluster) for _ in each_turn()]

    def tasks():
        async def task():
            return [await buy_impatiently(shared_async) for _ in each_turn()]

        async def main():
            return sum(await asyncio.gather(*(task() for _ in range(6))), [])

        return asyncio.run(main())

    def until_more_end(count):
        goal = ended.value + count
        eventually("purchases", lambda: ended.value >= goal or any(it.done() for it in threads))

    # The children inherit clients that have connections.
    purchases += [buy(shared), asyncio.run(buy_impatiently(shared_async))]
    results = FORK.Queue()
    children = [
        FORK.Process(target=lambda work=work: results.put(work()), daemon=True)
        for work in (blocking, blocking, tasks)
    ]
    for child in children:
        child.start()
    with ThreadPoolExecutor(6) as pool:
        threads = [pool.submit(work) for work in [*[blocking] * 4, tasks, commands]]
        try:
            yield until_more_end
        finally:
            stop.set()
    for made in [it.result() for it in threads] + [results.get(timeout=PATIENCE) for _ in children]:
        purchases += made


@contextmanager
def killed(cluster, stack, *names):
    cluster.kill(*names)
    yield
    for node in map(cluster.nodes.get, names):
        log = stack.enter_context(open(cluster.directory / f"{node['name']}.log", "a"))
        node["pid"] = stack.enter_context(
            running(node["command"], env=env(cluster), stderr=log)
        ).pid


def env(cluster):
    return {"LEDGERLINE_RUNTIME_DIR": str(cluster.directory)}


def settled(client, told):
    kind, id = told
    if kind != "unknown" or id is None:
        return told
    try:
        client.resolve(id)
    except Aborted:
        return "unpaid", None
    return "paid", None


def test_every_answer_is_true_of_the_stores(cluster, client):
    opening = payments.open("bank", overdraft=True), payments.open("gala")
    client.commit(*opening, seats.put("A", "sold", "ada"))
    purchases, members = [], lambda group: cluster.group(group)["members"]
    coordinators, shard = members("decision-0"), members("payments-0")
    with ExitStack() as stack:
        links = Links(stack, cluster.urls)
        faults = [
            links.losing_answers,
            links.cut,
            lambda: cluster.paused(*coordinators[1:]),
            lambda: cluster.paused(*shard),
            lambda: killed(cluster, stack, *coordinators),
            lambda: killed(cluster, stack, *shard),
            lambda: killed(cluster, stack, cluster.leader("decision-0")),
        ]
        with buyers(cluster, links.urls, purchases) as until_more_end:
            for fault in faults:
                until_more_end(100)
                with fault():
                    until_more_end(40)
                client.commit(seats.add("A", "recoveries", 1))

        first_told = Counter((it.way, kind) for it in purchases for kind, _ in it.told)
        for purchase in purchases:
            purchase.told = [settled(client, told) for told in purchase.told]
        standing, _ = found = client.read_all(seats.get("A", "standing"), payments.balance("gala"))
        paid = defaultdict(list)
        for entry in client.scan(payments.entries("gala", limit=10_000), snapshot=found.snapshot):
            name, run = entry.memo.split()
            paid[name].append(int(run))

    assert standing.value == found[1] == sum(map(len, paid.values()))
    for purchase in purchases:
        runs, kinds = paid[purchase.name], {kind for kind, _ in purchase.told}
        assert len(runs) <= (0 if purchase.wants_sold_seat else 1), purchase
        assert ("unpaid" if runs else "paid") not in kinds, purchase
        values = [value for _, value in purchase.told if isinstance(value, int)]
        assert values in ([], runs), purchase
    for way, kind in itertools.product(WAYS, ["paid", "unpaid", "unknown"]):
        assert first_told[way, kind], f"the faults never brought {way} to say {kind}"
