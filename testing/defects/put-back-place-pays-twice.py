#!/usr/bin/env python3
"""An archive that `verify` passes must restore each commit once.

Two archivers share a place. While the first is paused, the place goes back a few seconds, as when its volume fails over to a
copy. The second writes the lost numbers again, with other bounds. The first then adds the next number, from its own cursor.
Nothing checks that a segment begins where the last one ended. In the control the place does not go back."""

import os
import shutil
import signal
import time

from archived import Local, command, last_line
from cluster import ledger, require, run, tally, transfer


def story(goes_back):
    with Local() as cluster:
        place, paid = cluster.dir / "archive", []

        def segments():
            return sum(name.isdigit() for name in os.listdir(place / "log"))

        def pay_until(count, archiver):
            while segments() < count:
                paid.append(cluster.commit_for_sure([transfer("ann", "gala", 1)]))
                time.sleep(0.01)
            time.sleep(0.05)
            archiver.send_signal(signal.SIGSTOP)

        cluster.must_commit([ledger("open", "ann", overdraft=True), ledger("open", "gala")])
        second = cluster.start_archiver(place)
        pay_until(segments() + 3, second)
        shutil.copytree(place, cluster.dir / "copy")
        first = cluster.start_archiver(place)
        pay_until(segments() + 4, first)
        reached = segments()
        if goes_back:
            shutil.rmtree(place)
            (cluster.dir / "copy").rename(place)
        second.send_signal(signal.SIGCONT)
        pay_until(reached if goes_back else reached + 4, second)
        first.send_signal(signal.SIGCONT)
        pay_until(segments() + 3, first)
        for archiver in (first, second):
            archiver.send_signal(signal.SIGCONT)
            cluster.stop_archiver(archiver)
        balance = cluster.must_read(ledger("balance", "gala"))["balance"]
        cluster.kill(cluster.nodes)

        verified = command("archive", "verify", place)
        restored = command("restore", "--from", place, "--dir", cluster.dir / "restored")
        if restored.returncode != 0:
            return goes_back and verified.returncode != 0, f"`verify` exits with {verified.returncode}, and `restore` says: {last_line(restored)}"
        with Local(restored=cluster.dir / "restored") as copy:
            found = copy.must_read(ledger("balance", "gala"))["balance"]
        return found == balance, f"{balance} was paid, `verify` exits with {verified.returncode}, and the restored balance is {found}"


def check():
    right, seen = story(goes_back=False)
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally("a restore has the wrong balance", [("the place goes back", *story(goes_back=True))])


run(check)
