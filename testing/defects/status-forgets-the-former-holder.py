#!/usr/bin/env python3
"""`status` must not advise giving up commits when starting a node would save them.

The scene is that of move-outruns-a-fresh-cut: only the former holder has a sale, and the leader has lost its disk.
But the former holder's process is down, with a good disk. The script does what `status` says: it starts that node if the advice
names it, and otherwise gives the vouches. In the control it starts the node unasked, and the shard recovers with the sale."""

import contextlib
import queue
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
import tomllib

sys.dont_write_bytecode = True
from cluster import BINARY, Cluster, in_background, kv, require, run, tally
from disks import replica, wait_until


class Stage(Cluster):
    def _spawn(self, command, **options):
        return super()._spawn(command + (["--spares", "1"] if command[1] == "dev" else []), **options)

    def command(self, *words):
        return subprocess.run([BINARY, *words, "--cluster", self.dir / "cluster.toml"], capture_output=True, text=True)

    def proxy(self, target, is_laggards):
        listener = socket.create_server(("127.0.0.1", 0))
        host, port = target.split(":")

        def deliver(pieces, sink):
            with contextlib.suppress(OSError):
                for due, data in iter(pieces.get, None):
                    time.sleep(max(0, due - time.monotonic()))
                    sink.sendall(data)
            with contextlib.suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)

        def carry(source, sink, is_slow):
            pieces = queue.SimpleQueue()
            in_background(lambda: deliver(pieces, sink))
            with contextlib.suppress(OSError):
                while (data := source.recv(1 << 16)) and not self.is_cut:
                    pieces.put((time.monotonic() + self.delay_s * is_slow, data))
            time.sleep(self.delay_s)
            pieces.put(None)

        def accept():
            while near := listener.accept()[0]:
                with contextlib.suppress(OSError):
                    far = socket.create_connection((host, int(port)))
                    in_background(lambda a=near, b=far: carry(a, b, is_laggards))
                    in_background(lambda a=far, b=near: carry(a, b, not is_laggards))
                    continue
                near.close()

        in_background(accept)
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def route_through_proxies(self, laggard, peers):
        self.is_cut, self.delay_s = False, 0
        text = (self.dir / "cluster.toml").read_text()
        address = {entry["name"]: entry["peer"] for entry in tomllib.loads(text)["node"]}
        self.kill([laggard, *peers])
        for node in [laggard, *peers]:
            own = text.replace(f'"{address[node.name]}"', '"127.0.0.1:1"')
            for other in peers if node is laggard else [laggard]:
                own = own.replace(f'"{address[other.name]}"', f'"{self.proxy(address[other.name], other is laggard)}"')
            (path := self.dir / f"{node.name}.toml").write_text(own)
            node.command[node.command.index("--cluster") + 1] = str(path)
            node.command += ["--listen-peer", address[node.name]]
        self.restart([laggard, *peers])

    def sell(self, buyer):
        return self.commit([kv("put", "block", key="1", value=buyer, **{"if": "absent"})], timeout_ms=1000)

    def owner(self):
        seat = self.read([kv("get", "block", key="1")], timeout_ms=1000)
        return seat.ok and (seat.body["results"][0]["value"] or "nobody")


def story(starts_it):
    with Stage() as cluster:
        leader, laggard, leaving = cluster.replicas("seats")
        spare = next(node for node in cluster.nodes if node.name == "spare-0")
        cluster.route_through_proxies(laggard, [leader, leaving])
        require(wait_until(lambda: replica(leader).get("serving") and cluster.owner(), 30), "the usual leader did not return")
        for tenths in range(1, 4):
            cluster.delay_s = tenths / 10
            time.sleep(0.3)
        time.sleep(2 + random.random())

        # The pause stands for the time that it takes to copy a large table.
        spare.signal(signal.SIGSTOP)
        in_background(lambda: cluster.command("host", "remove", leaving.name, "--timeout-s", "1"))
        time.sleep(0.45)
        cluster.is_cut = True
        reply = cluster.sell("ann")
        time.sleep(2)
        if replica_of(leaving) or not any(b"ann" in path.read_bytes() for path in leaving.data.glob("*/log-*")):
            print("no scene:", "no move" if replica_of(leaving) else "the move came first")
            return None
        require(reply.ok, f"the sale got {reply}")
        require(replica(laggard)["last_index"] < replica(leader)["last_index"], "the replica got round the cut")
        cluster.kill([leader, leaving])
        shutil.rmtree(leader.data)
        cluster.restart([leader])
        spare.signal(signal.SIGCONT)
        cluster.is_cut, cluster.delay_s = False, 0

        # It may fetch the sale from the coordinators, and then needs no advice.
        for _ in range(0 if wait_until(cluster.owner, 4) else 6):
            advice = "".join(line for line in cluster.command("status").stdout.splitlines() if "seats-0 waits" in line)
            print(advice)
            if starts_it or leaving.name in advice:
                cluster.restart([leaving])
                wait_until(cluster.owner, 15)
                break
            for vouch in re.findall(r"`ledgerline (vouch[^`]*)`", advice)[:1]:
                cluster.command(*vouch.replace("NAME", leader.name).split())
            if wait_until(cluster.owner, 4):
                break
        owner, resale = cluster.owner(), cluster.sell("bob")
        require(owner, "the shard does not serve in the end")
        return owner == "ann", f"the seat is {owner}'s, and a second sale gets {resale}"


def replica_of(node):
    with contextlib.suppress(IndexError):
        return replica(node)


def scene(starts_it):
    trial = next(filter(None, (story(starts_it) for _ in range(10))), None)
    require(trial, "in 10 tries the move never shut out a copy of the sale")
    return trial


def check():
    right, seen = scene(starts_it=True)
    require(right, f"control: {seen}")
    print(f"control, with the former holder started: {seen}")
    return tally("the advice lost a sale", [("doing what `status` says", *scene(starts_it=False))])


run(check, limit_s=170)
