#!/usr/bin/env python3
"""An archiver may be killed at any moment, and goes on from where it was. Links may be as slow as 8 Mbit/s.

The archiver reaches the cluster over one link of 16 Mbit/s. While it was away, 36 MB of orders were sold, which that
link carries in 18 s. Nothing is sold after that. It asks all six decision groups at once for 4 MB each, and gives each
answer 6 s. They share the link, so all time out, and are asked for again. The link stays full and the archive gets
nothing, so every commit since is missing from it.

The control has the same link and the same orders, with one decision group."""

import base64
import os
import re
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from cluster import BINARY, doc, require, run
from operated import eventually
from upgraded import Upgraded

BYTES_PER_S, WATCH_S = 2_000_000, 60


class Link:
    """A copy of the cluster file in which each node's API is behind a proxy. All answers share one rate."""

    def __init__(self, site):
        self.free_at, self.carried, self.lock, self.file = 0.0, 0, threading.Lock(), site.dir / "distant.toml"
        text = (site.dir / "cluster.toml").read_text()
        self.file.write_text(re.sub(r'api = "(.*):(\d+)"', lambda it: f'api = "{it[1]}:{self.proxy(it[1], int(it[2]))}"', text))

    def proxy(self, host, port):
        listener = socket.create_server((host, 0))
        threading.Thread(target=self.accept, args=(listener, (host, port)), daemon=True).start()
        return listener.getsockname()[1]

    def accept(self, listener, target):
        while True:
            near, far = listener.accept()[0], socket.create_connection(target)
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for ends in ((near, far, False), (far, near, True)):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, is_an_answer):
        try:
            while data := source.recv(16 << 10):
                if is_an_answer:
                    with self.lock:
                        self.free_at = due = max(self.free_at, time.monotonic() - 0.01) + len(data) / BYTES_PER_S
                        self.carried += len(data)
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        except OSError:
            pass
        for end in (source, sink):
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def scene(groups):
    with Upgraded(BINARY, "--spares", "0", "--decision-groups", groups, zones=[""] * 6, stores=["orders:documents:1"]) as site:
        site.form()
        link = Link(site)

        def archive(limit_s):
            with open(site.dir / "archiver.log", "w") as log:
                line = [BINARY, "archive", "--to", "archive", "--cluster", link.file]
                site.children["archiver"] = subprocess.Popen(line, cwd=site.dir, env=site.environment, stdout=log, stderr=log)
            is_ready = eventually(lambda: "ready" in site.log("archiver"), limit_s)
            site.kill("archiver")
            return is_ready

        require(archive(20), "the archiver did not begin")
        for number in range(240):
            site.must_commit([doc("put", f"buyer-{number}", key="order", body=base64.b64encode(os.urandom(150_000)).decode())])
        link.carried, began = 0, time.monotonic()
        is_ready = archive(WATCH_S)
        stored = sum(path.stat().st_size for path in (site.dir / "archive/log").iterdir())
        ending = "had caught up" if is_ready else "had not caught up"
        seen = f"{ending} after {time.monotonic() - began:.0f} s, with {link.carried / 1e6:.0f} MB carried and {stored / 1e6:.0f} MB archived"
        return is_ready, seen


def check():
    is_ready, seen = scene(1)
    require(is_ready, f"control: it {seen}")
    print(f"control: with one decision group, it {seen}")
    is_ready, seen = scene(6)
    return is_ready, f"with six decision groups, it {seen}"


run(check, limit_s=175)
