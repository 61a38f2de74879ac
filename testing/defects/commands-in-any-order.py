#!/usr/bin/env python3
"""No order of the operator's commands may spoil the cluster file, the books or the archive.

Each command was tested alone, and yet `host add` after `host remove` destroyed the cluster file. This runs those two,
and then others at random, some of them killed midway or run twice, between power cuts and while a shop sells.
The arguments are a seed and a number of steps. A command may be refused, but may not panic or hang.
"""

import json
import random
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import require, run
from operated import STORES, Books, Site, eventually

SEED, STEPS = map(int, sys.argv[1:] or (1, 12))


class Operator:
    def __init__(self, site: Site) -> None:
        self.site, self.dice = site, random.Random(SEED)
        self.archive = site.dir / "archive"
        self.faults: list[str] = []

    def attempt(self, *words: object) -> bool:
        if self.dice.random() < 0.5:
            self.site.command(*words, limit_s=self.dice.choice([0.03, 0.1, 0.5, 1.5]))
            if self.dice.random() < 0.4:
                self.cut_power()
            if words[1] in ("remove", "split", "merge") and self.dice.random() < 0.3:
                self.site.command(*words, "--cancel")
        for _ in range(self.dice.choice([1, 2])):
            result = self.site.command(*words)
            last_line = result.stderr.strip().rpartition("\n")[2] if result.returncode else ""
            print(*words, "->", result.returncode, last_line[-160:])
            if result.returncode not in (0, 1):
                self.faults.append(f"{words} ended with {result.returncode}: {last_line}")
        return result.returncode == 0

    def shards(self) -> list[str]:
        names = [group["name"] for group in json.loads(self.site.command("status", "--json").stdout)["groups"]]
        return [name for name in names if not name.startswith(("catalog", "decision"))]

    def add_host(self) -> None:
        self.attempt("host", "add", self.site.host(self.dice.choice([4, 5, 6, 1])), "--spares", self.dice.randint(3, 6))
        self.site.start_new()

    def remove_host(self) -> None:
        self.attempt("host", "remove", self.site.host(self.dice.randint(1, 5)))

    def remove_node(self) -> None:
        self.attempt("host", "remove", self.dice.choice(self.site.nodes()))

    def add_store(self) -> None:
        self.attempt("store", "add", "gifts:kv:1")

    def split(self) -> None:
        self.attempt("shard", "split", self.dice.choice(self.shards()))

    def merge(self) -> None:
        shards = self.shards()
        pairs = [(one, other) for one in shards for other in shards if one != other and one[0] == other[0]]
        if pairs:
            self.attempt("shard", "merge", *self.dice.choice(pairs))
        else:
            self.split()

    def back_up(self) -> None:
        self.attempt("backup", "--to", self.archive)
        self.attempt("archive", "prune", self.archive, "--before", "2100-01-01T00:00:00Z")

    def finish_upgrade(self) -> None:
        self.attempt("upgrade", "finish")
        self.attempt("bootstrap", "--if-new")

    def replace_disk(self) -> None:
        """Only while every group is whole, so that this is its one bad disk."""

        def is_whole() -> bool:
            table, _, rest = self.site.command("status").stdout.partition("\n\n")
            return " moving " not in rest and table.count("all sound") == table.count("\n") > 0

        require(eventually(is_whole), "some group does not become whole")
        name = self.dice.choice(self.site.nodes())
        print("an empty disk for", name)
        self.site.stop(name)
        shutil.rmtree(self.site.dir / "data" / name, ignore_errors=True)
        self.site.install(name)
        self.site.start(name)
        require(eventually(is_whole), f"{name} does not catch up")

    def rekey(self) -> None:
        print("rekey")
        shutil.rmtree(self.site.desk / "keys")
        self.site.must("rekey")
        nodes = self.site.nodes()
        self.site.stop(*nodes, "archiver")
        self.site.install(*nodes)
        self.site.start(*nodes)
        self.start_archiver()

    def cut_power(self) -> None:
        print("a power cut")
        self.site.start(*self.site.power_off())
        require(self.site.serves(), "the cluster does not serve after a power cut")

    def start_archiver(self) -> None:
        require(self.site.serves(), "the cluster does not serve")
        (self.site.dir / "archiver.log").write_text("")
        self.site.spawn("archiver", "archive", "--to", self.archive)
        require(eventually(lambda: "ready" in self.site.log("archiver")), f"the archiver says: {self.site.log('archiver')}")

    def work(self) -> None:
        self.start_archiver()
        require(eventually(lambda: self.attempt("host", "remove", "spare-0")), "a spare cannot be removed")
        steps = [self.add_host, self.remove_host, self.remove_node, self.split, self.merge] * 2
        steps += [self.add_store, self.back_up, self.finish_upgrade, self.replace_disk, self.rekey, self.cut_power]
        for step in [self.add_host, *self.dice.choices(steps, k=STEPS)]:
            step()
            if not self.site.serves():
                self.faults.append(f"nothing is served after {step.__name__}: {self.site.command('status').stderr.strip()}")
                return
            time.sleep(1)


def check() -> tuple[bool, str]:
    with Site("--spares", "3", "--decision-groups", "1") as site, ThreadPoolExecutor() as pool:
        site.form()
        books, operator, is_closed = Books(site), Operator(site), threading.Event()
        books.identity = ["--token", site.must("token", "create", "--app", "shop", "read:seats", "write:seats", "write:payments").split()[0]]

        def sell() -> None:
            while not is_closed.wait(0.5):
                books.sell(site, 1)

        shop = pool.submit(sell)
        try:
            operator.work()
        finally:
            is_closed.set()
            print(site.command("status").stdout)
        if operator.faults:
            return False, "; ".join(operator.faults)
        shop.result()
        operator.cut_power()
        faults = books.faults(site)
        time.sleep(2)
        site.end("archiver")
        site.power_off()
        site.must("archive", "verify", operator.archive)
        faults += books.faults_in(operator.archive, stores=(*STORES, "gifts:kv:1"))
        return not faults, "; ".join(faults[-2:]) or f"the cluster and its archive both have all {len(books.sales)} sales"


run(check, limit_s=100 + 15 * STEPS)
