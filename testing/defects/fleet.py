"""A cluster as `init` lays it out, on loopback hosts in three zones, whose machines fail as wholes. And buyers for it."""

import http.client
import itertools
import json
import os
import random
import shutil
import signal
import socket
import threading
import time
import tomllib
from typing import Self

from cluster import doc, in_background, kv, ledger, new_id, require, transfer
from operated import Json, Site

STORES = ("seats:kv:2", "payments:ledger:2", "orders:documents:1")
PARTITIONS = range(12)  # enough to reach every shard


def payment(partition: int) -> Json:
    return transfer(f"ann-{partition}", f"ann-{(partition + 1) % len(PARTITIONS)}", 1)


class Fleet(Site):
    """Hosts are numbered from 1, and host N is in zone N % 3. Each has a coordinator, unless the options say otherwise. Use it in a `with`."""

    def __init__(self, hosts: int, *options: str) -> None:
        with socket.socket() as free:
            free.bind(("127.0.0.1", 0))
            port = min(free.getsockname()[1], 65_000)
        coordinators = () if any(it.startswith("--coordinators") for it in options) else ("--coordinators", str(hosts))
        # Each host leads one or the catalog, although these addresses are one machine.
        groups = () if any(it.startswith("--decision-groups") for it in options) else ("--decision-groups", str(hosts - 1))
        super().__init__("--insecure", "--base-port", str(port), *coordinators, *groups, *options, stores=STORES)
        self.hosts = list(range(1, hosts + 1))
        self.init[2] = ",".join(f"{self.host(number)}@z{number % 3}" for number in self.hosts)
        self.frozen: set[str] = set()

    def __enter__(self) -> Self:
        super().__enter__()
        try:
            file = tomllib.loads((self.desk / "cluster.toml").read_text())
            self.api: dict[str, str] = {node["name"]: node["api"] for node in file["node"] + file.get("spare", [])}
            self.coordinators: list[str] = file["catalog"]
            self.form()
            accounts = [ledger("open", f"ann-{n}", overdraft=True, exist_ok=True) for n in PARTITIONS]
            require(self.time_to_commit(accounts, 30) is not None, "the new cluster commits nothing")
        except BaseException:
            self.__exit__()
            raise
        return self

    def start(self, *names: str) -> None:
        for name in names:
            (self.dir / "run" / name).mkdir(mode=0o700, exist_ok=True)
            self.environment["LEDGERLINE_RUNTIME_DIR"] = str(self.dir / "run" / name)
            super().start(name)

    def host_of(self, name: str) -> int:
        return int(self.api[name].rpartition(":")[0].rpartition(".")[2])

    def on(self, *hosts: int) -> list[str]:
        return [name for name in self.api if self.host_of(name) in hosts]

    def zone_of(self, host: int) -> list[int]:
        return [other for other in self.hosts if other % 3 == host % 3]

    def but(self, *hosts: int) -> list[int]:
        return [host for host in self.hosts if host not in hosts]

    def silence(self, *hosts: int) -> None:
        """A machine without power refuses no connection, so its processes are only frozen until it boots."""
        self.frozen.update(self.on(*hosts))
        for name in self.on(*hosts):
            self.children[name].send_signal(signal.SIGSTOP)

    def shut_down(self, host: int) -> None:
        for name in self.on(host):
            self.children[name].terminate()
        for name in self.on(host):
            self.children[name].wait()

    def boot(self, *hosts: int, sync_ms: int = 0) -> None:
        """With empty runtime directories. `strace` delays each sync by `sync_ms`."""
        names = self.on(*hosts)
        self.stop(*names)
        for name in names:
            shutil.rmtree(self.dir / "run" / name)
        syncs = "fsync,fdatasync"
        slowly = ["strace", "-Dfqq", "--seccomp-bpf", "-o", os.devnull, "-e", f"trace={syncs}", "-e", f"inject={syncs}:delay_exit={sync_ms}ms"]
        self.launcher = slowly if sync_ms else []
        self.start(*names)
        self.frozen.difference_update(names)

    def call(self, path: str, body: Json | None = None, limit_s: float = 2) -> tuple[int, Json]:
        """To any coordinator that has power. The status is 0 without an answer."""
        name = random.choice([name for name in self.coordinators if name not in self.frozen] or self.coordinators)
        connection = http.client.HTTPConnection(self.api[name], timeout=limit_s)
        try:
            connection.request("POST", path, body and json.dumps(body), {"Content-Type": "application/json"} if body else {})
            response = connection.getresponse()
            text = response.read()
            return response.status, json.loads(text) if text.startswith(b"{") else {}
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            connection.close()

    def commit(self, id: str, ops: list[Json]) -> str | None:
        """The outcome, if one is told."""
        status, body = self.call("/v1/transactions", {"id": id, "ops": ops, "timeout_ms": 1500})
        return body["outcome"] if status in (200, 409) else None

    def time_to_commit(self, ops: list[Json], limit_s: float) -> float | None:
        """They are sent under a new id every tenth of a second, so that no one try delays the measurement."""
        began, has_committed = time.monotonic(), threading.Event()
        while time.monotonic() - began < limit_s:
            in_background(lambda: self.commit(new_id(), ops) == "committed" and has_committed.set())
            if has_committed.wait(0.1):
                return time.monotonic() - began
        return None

    def time_to_sell(self, limit_s: float) -> float | None:
        """Until a commit that needs every shard."""
        ops = [op for n in PARTITIONS for op in (kv("add", f"probe-{n}", key="n", delta=1), payment(n))]
        return self.time_to_commit([*ops, doc("put", "probe", key="last", body=1)], limit_s)

    def is_sound(self) -> bool:
        groups = self.command("status").stdout.split("\n\n")[0].splitlines()[1:]
        return bool(groups) and all("all sound" in row for row in groups)


class Crowd:
    """Buyers who keep taking seats, and remember what they were told. Use it in a `with`."""

    def __init__(self, fleet: Fleet, buyers: int = 8) -> None:
        self.fleet, self.is_done = fleet, False
        self.outcomes: dict[str, str | None] = {}
        self.threads = [threading.Thread(target=self.buy, daemon=True) for _ in range(buyers)]

    def __enter__(self) -> Self:
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_done = True
        for thread in self.threads:
            thread.join()

    def buy(self) -> None:
        while not self.is_done:
            id, n = new_id(), random.choice(PARTITIONS)
            ops = [kv("put", f"sale-{n}", key=id, value="sold"), payment(n), doc("put", f"sale-{n}", key=id, body=1)]
            self.outcomes[id] = self.fleet.commit(id, ops)
            time.sleep(0.01 if self.outcomes[id] else 0.2)

    def faults(self) -> list[str]:
        """Resolves the unknown ids and every tenth of the rest, and holds the stores against all the outcomes."""
        faults = []
        for number, (id, told) in enumerate(list(self.outcomes.items())):
            if told is None or number % 10 == 0:
                answers = (self.fleet.call(f"/v1/transactions/{id}/resolve", limit_s=5) for _ in range(5))
                self.outcomes[id] = next((body["outcome"] for status, body in answers if status == 200), None)
                if self.outcomes[id] is None:
                    return [f"{id} has no outcome"]
                if told not in (None, self.outcomes[id]):
                    faults.append(f"{id} was {told}, and is {self.outcomes[id]}")
        sold = {id for id, outcome in self.outcomes.items() if outcome == "committed"}
        for store in ("seats", "orders"):
            found = {row["key"] for row in self.fleet.export(store) if row["partition"].startswith("sale-")}
            if found != sold:
                faults.append(f"{store} lacks {len(sold - found)} sales, and has {len(found - sold)} too many")
        if sum(row["balance"] for row in self.fleet.export("payments")):
            faults.append("the balances do not add up")
        return faults


class Rivals(Crowd):
    """Each seat is wanted about twice. After each try the buyer reads an earlier seat, which must have the owner who was told so."""

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet, buyers=16)
        self.tries = itertools.count()
        self.seats: dict[str, int] = {}
        self.sold: list[str] = []
        self.wrong_reads: list[str] = []
        self.reads = 0

    def buy(self) -> None:
        while not self.is_done:
            id, number = new_id(), next(self.tries) // 2
            seat = self.seats[id] = random.choice([number, number, random.randint(0, number)])
            n = seat % len(PARTITIONS)
            take = kv("put", f"seat-{n}", key=str(seat), value=id, **{"if": "absent"})
            ops = [take, kv("put", f"sale-{n}", key=id, value="sold"), payment(n), doc("put", f"sale-{n}", key=id, body=1)]
            self.outcomes[id] = self.fleet.commit(id, ops)
            if self.outcomes[id] == "committed":
                self.sold.append(id)
            if self.sold:
                self.read(random.choice(self.sold[-20:]))
            time.sleep(0.01 if self.outcomes[id] else 0.2)

    def read(self, id: str) -> None:
        n = self.seats[id] % len(PARTITIONS)
        reads = [kv("get", f"seat-{n}", key=str(self.seats[id])), doc("get", f"sale-{n}", key=id)]
        status, body = self.fleet.call("/v1/reads", {"reads": reads}, limit_s=0.5)
        if status == 200:
            self.reads += 1
            seat, order = body["results"]
            if (seat.get("value"), order.get("body")) != (id, 1):
                self.wrong_reads.append(f"after {id} had committed, a read gave {body}")

    def faults(self) -> list[str]:
        faults = super().faults() + self.wrong_reads[:3]
        seats = [self.seats[id] for id, outcome in self.outcomes.items() if outcome == "committed"]
        require(self.reads and len(seats) < len(self.outcomes), "nothing was read, or nobody was refused")
        return faults + [f"{len(seats) - len(set(seats))} seats are sold twice"] * (len(set(seats)) < len(seats))
