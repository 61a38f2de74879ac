#!/usr/bin/env python3
"""`status` exits with 0 only if every group serves, and `--before-restart` only if the restart stops none.

The operator is on a slow link, with a round trip of 0.6 s to the nodes' APIs, and so gives `--timeout-ms 10000`. The
nodes reach each other at full speed, and every one answers the command. But it waits only a second for the layout,
whatever that flag says, and then goes by the cluster file in silence. So it knows nothing of a store that was added.

With one of that store's replicas dead, it calls the restart of a second safe. With two dead, it exits with 0.
In the control the same proxies delay nothing."""

import json
import re
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from cluster import BINARY, require, run, tally
from operated import eventually
from upgraded import Upgraded

ONE_WAY_S = 0.3


class Link:
    """A copy of the cluster file in which each node's API is behind a proxy."""

    def __init__(self, site):
        self.one_way_s, self.file = 0, site.dir / "distant.toml"
        text = (site.dir / "cluster.toml").read_text()
        self.file.write_text(re.sub(r'api = "(.*):(\d+)"', lambda it: f'api = "{it[1]}:{self.proxy(it[1], int(it[2]))}"', text))

    def proxy(self, host, port):
        listener = socket.create_server((host, 0))
        threading.Thread(target=self.accept, args=(listener, (host, port)), daemon=True).start()
        return listener.getsockname()[1]

    def accept(self, listener, target):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(target)
            except OSError:
                near.close()
                continue
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        try:
            while data := source.recv(1 << 20):
                time.sleep(self.one_way_s)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def status(self, site, one_way_s, *options):
        self.one_way_s = one_way_s
        return site.command("status", "--cluster", self.file, "--timeout-ms", "10000", *options)


def describe(result):
    answered = re.search(r"\d+ of \d+ nodes answered", result.stdout)
    require(answered, f"no report: {result.stderr}")
    return f"exit {result.returncode}, {answered[0]}, and the added store is {'' if 'gifts' in result.stdout else 'not '}listed"


def check():
    with Upgraded(BINARY, "--spares", "1", "--decision-groups", "1") as site:
        site.form(("--replace-after-s", "600"))
        site.must("store", "add", "gifts:kv:1")
        require(eventually(site.is_sound), "the cluster is not sound")
        groups = json.loads(site.must("status", "--json"))["groups"]
        first, second, _ = next(group["members"] for group in groups if group["name"] == "gifts-0")
        link, cases = Link(site), []
        for name, victim, options, code in [
            ("`--before-restart` of its second replica", first, ("--before-restart", site.host_of(second)), 5),
            ("`status` while it has no majority", second, (), 3),
        ]:
            site.kill(victim)
            time.sleep(2)
            control = link.status(site, 0, *options)
            require(control.returncode == code, f"control, {name}: {describe(control)}")
            print(f"control, {name}: {describe(control)}")
            result = link.status(site, ONE_WAY_S, *options)
            cases.append((name, result.returncode != 0, describe(result)))
    return tally("wrong", cases)


run(check)
