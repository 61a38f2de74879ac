#!/usr/bin/env python3
"""An archiver whose base has lost its files must take another, or stall, so that the alert fires.

It watches only `identity`, the newest file in `log` and the list of `bases`. If `runs` goes, which has the bulk of the
archive, or the oldest files in `log` do, it goes on as if all were well, and nothing that it copies can be restored.

In the control all of `log` goes.
"""

import shutil
import time

from archived import Local, command, last_line
from cluster import kv, require, run, tally


def case(name, remove):
    with Local() as cluster:
        place = cluster.dir / "archive"
        cluster.commit_for_sure([kv("put", "gala", key="A1", value="ann")])
        archiver = cluster.start_archiver(place)

        def sell(seconds):
            for _ in range(2 * seconds):
                cluster.commit_for_sure([kv("add", "gala", key="sold", delta=1)])
                time.sleep(0.5)

        sell(4)
        remove(place)
        sell(12)
        cluster.stop_archiver(archiver)
        claims_all = "has every commit up to" in (cluster.dir / "stderr").read_text()
        restored = command("restore", "--from", place, "--dir", cluster.dir / "restored")
        return name, restored.returncode == 0 or not claims_all, last_line(restored)


def check():
    _, is_right, seen = case("control", lambda place: shutil.rmtree(place / "log"))
    require(is_right, f"the control failed: {seen}")
    print("control: with all of the log gone, it takes a new base")
    cases = [
        case("`runs` is removed", lambda place: shutil.rmtree(place / "runs")),
        case("the older log is removed", lambda place: [it.unlink() for it in sorted((place / "log").iterdir())[:-3]]),
    ]
    return tally("archivers that went on and left nothing to restore", cases)


run(check, 150)
