#!/usr/bin/env python3
"""A decision group that has missed a vouch must deny no sale, however often it elects a leader.

A coordinator's volume moves to another machine while a peer is away, with a true vouch. A seat is sold, the leader dies,
and the node starts on its first machine and disk again. The shards' leaders name the vouch's term, which holds the group up,
as the control shows. But its leader adopts that term as soon as it is deposed, so the next one is not behind."""

import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from cluster import BINARY, kv, require, run, tally
from disks import wait_until
from old_disks import Coordinators


class Machines(Coordinators):
    """A node whose data is under `other` runs on another machine, with a runtime directory of its own."""

    def _spawn(self, command, **options):
        has_moved = str(self.dir / "other/data") in command
        own = ["env", f"LEDGERLINE_RUNTIME_DIR={self.dir}/other/run"] if has_moved else []
        return super()._spawn(own + command, **options)

    def command(self, *words):
        return subprocess.run([BINARY, *words, "--cluster", self.dir / "cluster.toml"], capture_output=True, text=True)

    def vouch_for_a_reboot(self):
        time.sleep(1)
        said = self.command("vouch", "--rebooted", "--yes")
        require("Vouched" in said.stdout, f"`vouch` said {said.stdout}{said.stderr}")


def story(pauses):
    with Machines(3) as cluster:
        moved, away = cluster.others
        cluster.kill([away, moved])
        (cluster.dir / "other/run").mkdir(parents=True, mode=0o700)
        place = moved.command.index(str(moved.data))
        moved.command[place] = str(shutil.copytree(moved.data, cluster.dir / "other/data"))
        cluster.start([moved])
        cluster.vouch_for_a_reboot()
        require(wait_until(lambda: cluster.replica(moved)["standing"] == "sound", 10), "the node did not rejoin")
        time.sleep(1)
        cluster.coordinator = cluster.leader
        require(wait_until(lambda: cluster.commit([kv("put", "block", key="2", value="x")]).ok, 10), "nothing commits")
        cluster.sell()

        cluster.kill([moved])
        moved.command[place] = str(moved.data)
        cluster.start([moved, away])
        require(not cluster.ask(4)[1], "the group was not held up")
        for node in [moved, away] * pauses:
            node.signal(signal.SIGSTOP)
            time.sleep(2)
            node.signal(signal.SIGCONT)
        outcome, wrong = cluster.ask(10)
        losses = cluster.command("losses").stdout.strip()
        return not wrong, ("; ".join(wrong) or f"the sale is {outcome or 'unknown'}") + f"; `losses` says {losses[:60]!r}"


def check():
    with ThreadPoolExecutor() as pool:
        (right, seen), trial = pool.map(story, (False, True))
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally("a sale was denied", [("each coordinator is paused for 2 s", *trial)])


run(check, limit_s=150)
