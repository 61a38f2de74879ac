#!/usr/bin/env python3
"""A vouch for a disk on which an acknowledged frame is visibly broken must not lose its sale without a flag or a record.

A sale is on two coordinators of three. The power fails, and one of those two stays away. On the other, two neighbouring
pages are spoilt: the last of the sale's frame, and its seal. The frame's header is intact, so the start sees a broken write,
but takes it for a harmless tear. `vouch --rebooted --yes` may refuse. Once every coordinator is back, the sale must stand."""

import random
import struct
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from cluster import BINARY, in_background, kv, require, run, tally
from old_disks import Coordinators

PAGE, HEADER = 4096, 32
NOTE = random.Random(1).randbytes(2_500).hex()


class Shop(Coordinators):
    def commit(self, ops, **fields):
        """The sale has a note, so that its frame takes two pages, as a batch of sales would."""
        note = [kv("put", "block", key="note", value=NOTE)] if "id" in fields else []
        return super().commit(ops + note, **fields)

    def kill(self, nodes):
        """The other coordinators lose power at the same moment as their leader."""
        super().kill(self.others + nodes if self.nodes and getattr(self, "leader", None) in nodes else nodes)


def first_frames(directory):
    numbers = {}
    for path in directory.glob("log-*"):
        with path.open("rb") as file:
            numbers[path] = int.from_bytes(file.read(8), "little")
    return numbers


def sell_until_a_file_is_reused(cluster, directory):
    deadline, used = time.monotonic() + 45, {}
    while all(used.setdefault(path, number) == number for path, number in first_frames(directory).items() if number):
        require(time.monotonic() < deadline, "no log file was reused")
        cluster.commit([kv("put", "other", key=str(key), value=random.randbytes(4_000).hex()) for key in range(12)])


def spoil(directory, filler):
    path = next((it for it in directory.glob("log-*") if NOTE[:64].encode() in it.read_bytes()), None)
    require(path, "the sale is in no log file")
    log = path.read_bytes()
    start = log.index(NOTE[:64].encode()) // PAGE * PAGE
    number, _, _, length = struct.unpack_from("<QQII", log, start)
    following = [struct.unpack_from("<Q", log, start + page * PAGE)[0] for page in (2, 3)]
    require(PAGE < HEADER + length <= 2 * PAGE and following[1] != number + 2, "the log does not end with the sale")
    with path.open("r+b") as file:
        file.seek(start + PAGE)
        file.write(filler)


def story(filler, is_reused):
    with Shop(3) as cluster:
        holder, behind = cluster.others
        directory = holder.data / next(name for name, it in cluster.groups().items() if it["kind"] == "decision")
        if is_reused:
            sell_until_a_file_is_reused(cluster, directory)
        time.sleep(2)
        cluster.kill([behind])
        cluster.sell()
        cluster.cut_power(cluster.replicas(None))
        spoil(directory, filler)

        cluster.start([holder, behind])
        time.sleep(1)
        options = ["--cluster", cluster.dir / "cluster.toml"]
        vouch = subprocess.run([BINARY, "vouch", "--rebooted", "--yes", *options], capture_output=True, text=True, timeout=30)
        _, wrong = cluster.ask_before_and_after_the_leader_returns()
        status = subprocess.run([BINARY, "status", *options], capture_output=True, timeout=30).returncode
        asks = "asks for" if "--even-if-torn" in vouch.stdout + vouch.stderr else "does not ask for"
        return not wrong, f"`vouch` {asks} the flag; {'; '.join(wrong) or 'the sale stands'}; `status` exits with {status}"


def check():
    garbage = random.Random(2).randbytes(2 * PAGE)
    control = in_background(lambda: story(b"", is_reused=False))
    zeros = in_background(lambda: story(bytes(2 * PAGE), is_reused=False))
    (right, seen), zeroed = control.result(), zeros.result()
    require(right, f"control: {seen}")
    print(f"control, with no damage: {seen}")
    cases = [("8 KiB of zeros", *zeroed), ("8 KiB of garbage, in a reused file", *story(garbage, is_reused=True))]
    return tally("one damaged disk lost a sale", cases)


run(check, limit_s=90)
