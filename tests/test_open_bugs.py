"""Open bugs that need real processes. Each test demands the right behaviour."""

import asyncio
import contextlib
import re
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from harness import BINARY, PATIENCE, ROOT, dev, eventually, orders, payments, running, seats
from known_issues import StillBroken, known_issue
from ledgerline import AsyncClient, Client, Rejected, Unavailable, new_id

# A node that needs no election or copy has heard from the others many times over by then.
SETTLED_S = 2
# Of the nodes that a test starts itself.
LOG = "logs/started.log"


def command(cluster, *words):
    return subprocess.check_output([BINARY, *words], env=cluster.env, text=True).strip()


@contextlib.contextmanager
def start(cluster, name, file, data):
    words = [BINARY, "node", "--name", name, "--cluster", file, "--data-dir", data]
    env = cluster.env | {"LEDGERLINE_RUNTIME_DIR": str(cluster.directory)}
    with (cluster.directory / LOG).open("a") as log, running(words, env=env, stderr=log) as node:
        yield node


def listens(node):
    address = urlsplit(node["http"])
    with socket.socket() as probe:
        return probe.connect_ex((address.hostname, address.port)) == 0


def test_a_body_that_leaves_a_task_running_commits_all_of_its_writes_or_none(cluster, client):
    async def main():
        tasks = []

        async def write_the_order(txn):
            await txn.read(orders.get("ann", "1"))
            txn.write(orders.put("ann", "1", {}))

        async def body(txn):
            txn.write(seats.put("A", "1", "ann"))
            tasks.append(asyncio.create_task(write_the_order(txn)))
            await asyncio.sleep(0)

        async with AsyncClient(cluster.urls, timeout=PATIENCE) as buyer:
            with contextlib.suppress(RuntimeError):
                await buyer.transact(body)
            await asyncio.gather(*tasks, return_exceptions=True)

    asyncio.run(main())
    seat, order = client.read_all(seats.get("A", "1"), orders.get("ann", "1"))
    if seat and not order:
        raise StillBroken("the seat is sold, and has no order")
    assert bool(seat) == bool(order)


@known_issue("late-thread-misses-its-commit")
def test_a_body_that_leaves_an_older_task_at_work_commits_all_or_nothing(cluster, client):
    async def work():
        jobs = asyncio.Queue()

        async def body(txn):
            txn.write(seats.put("A", "1", "ann"))
            jobs.put_nowait(txn)
            await asyncio.sleep(0)

        async with AsyncClient(cluster.urls, timeout=PATIENCE) as buyer:
            call = asyncio.create_task(buyer.transact(body))
            txn = await jobs.get()
            with contextlib.suppress(RuntimeError):
                await call
                txn.write(orders.put("ann", "1", {}))

    asyncio.run(work())
    seat, order = client.read_all(seats.get("A", "1"), orders.get("ann", "1"))
    if seat and not order:
        raise StillBroken("the seat is sold, and has no order")
    assert bool(seat) == bool(order)


def test_a_body_that_leaves_a_thread_waiting_commits_all_of_its_writes_or_none(client):
    def write_the_order(txn):
        has_returned.wait(PATIENCE)
        txn.write(orders.put("ann", "1", {}))

    def body(txn):
        txn.write(seats.put("A", "1", "ann"))
        pool.submit(write_the_order, txn)

    has_returned = threading.Event()
    with ThreadPoolExecutor() as pool:
        with contextlib.suppress(RuntimeError):
            client.transact(body)
        has_returned.set()
    seat, order = client.read_all(seats.get("A", "1"), orders.get("ann", "1"))
    if seat and not order:
        raise StillBroken("the seat is sold, and has no order")
    assert bool(seat) == bool(order)


@known_issue("saved-id-hides-another-body")
def test_another_purchase_under_a_used_id_does_not_pass_for_committed(client):
    id = new_id()
    client.transact(lambda txn: txn.write(seats.put("A", "1", "ann")), id=id)
    try:
        client.transact(lambda txn: txn.write(seats.put("A", "2", "bob")), id=id)
    except Rejected as rejection:
        assert rejection.status == 422
        return
    assert not client.read(seats.get("A", "2"))
    raise StillBroken("it returned as for an earlier commit, and the seat is unsold")


def test_a_revoked_token_moves_no_money(secure_cluster):
    cluster, keys = secure_cluster, secure_cluster.directory / "keys"

    def connect(token):
        return Client(cluster.urls, token=token, ca_file=keys / "ca.crt", timeout=PATIENCE)

    def is_refused(client):
        try:
            client.read(seats.get("A", "1"))
        except Rejected as rejection:
            return rejection.status == 401

    rights = ["read:seats", "write:seats", "debit:payments", "credit:payments"]
    stolen = command(cluster, "token", "create", "--app", "shop", *rights)
    (listed,) = (it for it in command(cluster, "token", "list").splitlines() if "shop" in it)
    with connect((keys / "root.token").read_text()) as root, connect(stolen) as thief:

        def is_pending():
            timer = root.read(seats.timer("eve", "t"))
            return timer and not timer.failure

        root.commit(payments.open("ann", overdraft=True), payments.open("eve"))
        thief.commit(seats.set_timer("eve", "t", payments.transfer("ann", "eve", 9), seconds=3))
        command(cluster, "token", "revoke", listed.split()[0])
        eventually("the token's end", lambda: is_refused(thief))
        if root.read(payments.balance("eve")):
            pytest.skip("on this busy machine the timer was due before the revocation had ended")
        eventually("the timer's end", lambda: not is_pending())
        if root.read(payments.balance("eve")):
            raise StillBroken("its application has no token left, and its timer has paid out")


def test_a_store_nodes_certificate_is_not_good_for_a_coordinators_url(secure_cluster):
    """As `curl` checks it. A certificate names no port, so its key can serve on any."""
    coordinator = urlsplit(secure_cluster.urls[0])
    store = urlsplit(secure_cluster.nodes["orders-0a"]["http"])
    tls = ssl.create_default_context(cafile=secure_cluster.directory / "keys/ca.crt")

    def shake_hands(node):
        with socket.create_connection((node.hostname, node.port), PATIENCE) as connection:
            tls.wrap_socket(connection, server_hostname=coordinator.hostname).close()

    shake_hands(coordinator)
    with contextlib.suppress(ssl.SSLCertVerificationError):
        shake_hands(store)
        raise StillBroken("a caller would now send its token to orders-0a")


def test_a_client_in_use_outlasts_the_coordinator_that_it_was_given(tmp_path):
    with dev(tmp_path / "cluster", "--shape", "coordinators=6,groups=1") as cluster:
        with Client(cluster.nodes["coordinator-5"]["http"], timeout=SETTLED_S) as client:

            def is_served():
                with contextlib.suppress(Unavailable):
                    return client.read_all(seats.get("A", "1"))

            eventually("a read", is_served)
            removal = [BINARY, "host", "remove", "coordinator-5"]
            with running(removal, env=cluster.env) as process:
                while process.poll() is None and is_served():
                    time.sleep(0.05)
                assert process.wait(PATIENCE) == 0
            eventually("its exit", lambda: not listens(cluster.nodes["coordinator-5"]))
            if not is_served():
                raise StillBroken("five coordinators serve, and the client reaches none")


@known_issue("idle-client-misses-new-coordinators")
def test_an_idle_client_outlasts_the_coordinator_that_it_was_given(tmp_path):
    with dev(tmp_path / "cluster", "--shape", "coordinators=6,groups=1") as cluster:
        with Client(cluster.nodes["coordinator-5"]["http"], timeout=SETTLED_S) as client:
            command(cluster, "host", "remove", "coordinator-5")
            eventually("its exit", lambda: not listens(cluster.nodes["coordinator-5"]))
            try:
                assert client.read(seats.get("A", "1")) is None
            except Unavailable:
                raise StillBroken("five coordinators serve, and the client reaches none") from None


def test_a_node_that_was_removed_while_it_was_down_exits_when_it_returns(tmp_path):
    with dev(tmp_path / "cluster", "--spares", "1") as cluster:
        cluster.kill("spare-0")
        command(cluster, "host", "remove", "spare-0")
        file, data = cluster.directory / "cluster.toml", cluster.nodes["spare-0"]["data_dir"]
        with start(cluster, "spare-0", file, data) as node:
            eventually("its start", lambda: node.poll() or listens(cluster.nodes["spare-0"]))
            try:
                assert node.wait(SETTLED_S) == 3
            except subprocess.TimeoutExpired:
                raise StillBroken("it runs on") from None


def test_one_of_two_machines_that_run_the_same_node_gives_way_for_good(cluster, client):
    name, log = "seats-0b", cluster.directory / LOG
    file, edited = cluster.directory / "cluster.toml", cluster.directory / "edited.toml"
    cluster.kill(name)
    eventually("its end", lambda: not listens(cluster.nodes[name]))
    (entry,) = re.findall(rf'(?s)name = "{name}"\n.*?\n\n', file.read_text())
    with contextlib.ExitStack() as held:

        def free_address(_):
            # No outgoing connection takes a port of this address meanwhile.
            host, port = held.enter_context(socket.create_server(("127.0.0.77", 0))).getsockname()
            return f"{host}:{port}"

        moved = re.sub(r"[\d.]+:\d+", free_address, entry)
    edited.write_text(file.read_text().replace(entry, moved))

    with start(cluster, name, edited, cluster.directory / "data/successor"):
        eventually("the successor", lambda: "up to date" in log.read_text())
        with start(cluster, name, file, cluster.nodes[name]["data_dir"]):
            deadline = time.monotonic() + 5
            while time.monotonic() < deadline:
                client.commit(seats.add("A", "sold", 1))
                if log.read_text().count("has taken this replica's place") > 4:
                    raise StillBroken("each keeps taking the other's place")


def test_a_benchmark_asks_before_it_loads_a_cluster_that_has_gone_live(cluster, client):
    # Only nodes dial this address. In the benchmark's copy it says that the cluster is not local.
    text, file = (cluster.directory / "cluster.toml").read_text(), cluster.directory / "far.toml"
    file.write_text(re.sub(r'peer = "[^:]+', 'peer = "db1.invalid', text, count=1))
    words = [BINARY, "bench", ROOT / "workloads/smoke.toml", "--cluster", file]
    words += ["--accounts", "100", "--time-scale", "0.05", "--rate-scale", "0.05"]
    subprocess.run(words, env=cluster.env, check=True, capture_output=True)
    client.commit(payments.open("a real buyer"))
    second = subprocess.run(words, env=cluster.env, capture_output=True, text=True)
    if second.returncode == 0:
        raise StillBroken("it ran")
    assert "may hold real data" in second.stderr
