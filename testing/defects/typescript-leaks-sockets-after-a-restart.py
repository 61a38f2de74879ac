#!/usr/bin/env python3
"""A TypeScript program ends once it has closed its client, even if a coordinator has restarted meanwhile.

While the coordinator is down the client drops one connection after another. grpc-js dials each of them again a second later,
and those that find the coordinator back stay open. They keep the process alive.

The control is the same program without the restart.
"""

import contextlib
import subprocess
import tempfile
import time
from pathlib import Path

import built_clients
from cluster import Cluster, require, run

PATIENCE_S = 15
PROGRAM = """
import { once } from "node:events";
import { Client, Kv } from "ledgerline";

const client = new Client();
await client.commit([new Kv("seats").add("gala", "sold", 1n)]);
console.log("sold");
await once(process.stdin.resume(), "end");
client.close();
const sockets = () => process.getActiveResourcesInfo().filter((it) => it === "TCPSocketWrap").length;
setTimeout(() => console.error(`${sockets()} sockets are open`), 2000).unref();
"""


def ends(cluster, command, restarted):
    program = subprocess.Popen(command, env=built_clients.settings(cluster), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.children.append(program)
    require("sold" in program.stdout.readline(), "the program sold nothing")
    cluster.kill(restarted)
    time.sleep(2)
    cluster.restart(restarted)
    time.sleep(3)
    program.stdin.close()
    with contextlib.suppress(subprocess.TimeoutExpired):
        program.wait(PATIENCE_S)
    return program.returncode == 0


def check():
    with tempfile.TemporaryDirectory() as folder:
        command = built_clients.typescript(Path(folder), PROGRAM)
        with Cluster() as cluster:
            require(ends(cluster, command, []), "the control did not end")
            has_ended = ends(cluster, command, [cluster.coordinator])
    return has_ended, f"after a coordinator's restart, the program had {'' if has_ended else 'not '}ended {PATIENCE_S} s after `close`"


run(check)
