#!/usr/bin/env python3
"""Once a TypeScript client has followed its given address to a restored cluster, its feeds tell of no more sales in the old one.

Each feed draws a coordinator, so of twelve some are at learnt addresses. The old cluster runs on there.

The controls are the same client's next commit, and the feeds that it opens after the move.
"""

import subprocess
import tempfile
import time
from pathlib import Path

import built_clients
from archived import Local
from cluster import kv, require, run
from takeover import hand_over, restore

PROGRAM = """
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Kv } from "ledgerline";

const client = new Client();
const sell = (seat) => client.commit([new Kv("seats").put("gala", seat, "ann")]);
const strays = { early: 0, late: 0 };
async function follow(after, name) {
  for await (const { transactions } of client.changes({ after })) {
    strays[name] += transactions.filter((it) => it.ops.length === 2).length;
  }
}
async function open(name) {
  const { timestamp } = await sell(name);
  for (let feed = 0; feed < 12; feed++) follow(timestamp, name).catch(() => {});
  await sleep(1000);
  console.log("open");
  await once(process.stdin, "data");
}
await sleep(2000);
await open("early");
await open("late");
console.log(strays.early, strays.late);
client.close();
"""


def check():
    with tempfile.TemporaryDirectory() as folder:
        command = built_clients.typescript(Path(folder), PROGRAM)
        with Local() as old, restore(old) as new:
            settings = built_clients.settings(old, [old.coordinator.url])
            program = subprocess.Popen(command, env=settings, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            old.children.append(program)

            def go_on():
                time.sleep(4)
                print(file=program.stdin, flush=True)
                return program.stdout.readline()

            require("open" in program.stdout.readline(), "the program opened no feeds")
            hand_over(old, new, 1)
            require("open" in go_on(), "the program sold nothing after the move")
            require(new.must_read(kv("get", "gala", key="late")).get("value") == "ann", "the client's commits did not move")
            # Only this sale has two operations.
            old.coordinator.url = old.coordinators[1].url
            old.commit_for_sure([kv("put", "gala", key=seat, value="bob") for seat in "12"])
            early, late = map(int, go_on().split())
    require(late == 0, "the control heard from the old cluster")
    return early == 0, f"feeds that told of a sale in the old cluster: {early} of 12"


run(check)
