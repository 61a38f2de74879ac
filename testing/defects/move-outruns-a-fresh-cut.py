#!/usr/bin/env python3
"""ONE lost disk of three must lose no sale, and a planned move must not take away a copy that its group needs.

As move-drops-the-second-copy, but the cut and the sale come in the moment between `host remove` and the move, while the
replica that is cut off still counts as in step. Its link has a delay of 0.3 s, which only widens that moment.
The scene is tried until the move falls into that moment.
In the control the same faults meet no move, and the shard recovers by itself."""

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


def story(moves):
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
        if moves:
            in_background(lambda: cluster.command("host", "remove", leaving.name, "--timeout-s", "1"))
        time.sleep(0.45)
        cluster.is_cut = True
        reply = cluster.sell("ann")
        time.sleep(4)
        if moves and (replica_of(leaving) or not any(b"ann" in path.read_bytes() for path in leaving.data.glob("*/log-*"))):
            print("no scene:", "no move" if replica_of(leaving) else "the move came first")
            return None
        require(reply.ok, f"the sale got {reply}")
        require(replica(laggard)["last_index"] < replica(leader)["last_index"], "the replica got round the cut")
        cluster.kill([leader])
        shutil.rmtree(leader.data)
        cluster.restart([leader])
        spare.signal(signal.SIGCONT)
        cluster.is_cut, cluster.delay_s = False, 0

        if owner := wait_until(cluster.owner, 15) and cluster.owner():
            require(not moves or wait_until(lambda: has_left(cluster, leaving), 20), "nothing was moved")
            return owner == "ann", f"the shard recovers by itself, and the seat is {owner}'s"
        print(cluster.command("host", "remove", leaving.name, "--cancel").stdout.strip())
        require(not wait_until(cluster.owner, 6), "to cancel the removal was enough")
        has_it = any(b"ann" in path.read_bytes() for path in leaving.data.glob("*/log-*"))
        for _ in range(6):
            advice = [line for line in cluster.command("status").stdout.splitlines() if "seats-0 waits" in line]
            print(*advice)
            for vouch in re.findall(r"`ledgerline (vouch[^`]*)`", "".join(advice))[:1]:
                words = vouch.replace("NAME", leader.name).split()
                if (said := cluster.command(*words)).returncode != 0:
                    print(f"that is refused: {said.stdout.splitlines()[-1:]}; so with --accept-loss")
                    cluster.command(*words, "--accept-loss")
            if wait_until(cluster.owner, 6):
                break
        owner, resale = cluster.owner(), cluster.sell("bob")
        require(owner, "the shard does not serve even after the vouches")
        kept = f"the log of {leaving.name} {'has' if has_it else 'lacks'} the sale"
        return owner == "ann", f"the shard waits, though {kept}; after the vouches the seat is {owner}'s, and a second sale gets {resale}"


def has_left(cluster, node):
    return node.name not in cluster.groups()["seats-0"]["members"]


def replica_of(node):
    with contextlib.suppress(IndexError):
        return replica(node)


def check():
    right, seen = story(moves=False)
    require(right, f"control: {seen}")
    print(f"control, without the move: {seen}")
    trials = (story(moves=True) for _ in range(10))
    trial = next(filter(None, trials), (True, "in 10 tries the move never shut out a copy of the sale"))
    return tally("one lost disk lost a sale", [("during a planned move", *trial)])


run(check, limit_s=170)
