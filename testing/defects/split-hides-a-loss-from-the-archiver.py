#!/usr/bin/env python3
"""After a loss, an archiver must take a base at once, or raise its alert.

The archiver is down while a shard goes on from a loss, the loss is cleared, and the shard is split. When it returns it asks
only the shards that still exist for their losses. It takes no base and raises no alert, though nothing that it copies can be
restored until the next base, up to six hours later. In the control there is no split."""

import re
import time
import urllib.request

from archived import Local, command, lose_a_group, until
from cluster import in_background, kv, require, run, tally


def archive_age_s(cluster):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = "".join(opener.open(f"{node.url}/metrics").read().decode() for node in cluster.coordinators)
    return max(map(float, re.findall(r"(?m)^ledgerline_archive_age\S* (\S+)", metrics)))


def story(splits):
    with Local("--spares", 6) as cluster:
        place = cluster.dir / "archive"
        archiver = cluster.start_archiver(place)
        cluster.commit_for_sure([kv("put", "gala", key="1", value="ann")])
        time.sleep(2)
        archiver.kill()
        lose_a_group(cluster, "seats-0")
        cluster.commit_for_sure([kv("put", "gala", key="2", value="bob")])
        if splits:
            cluster.must("shard", "split", "seats-0")
        cluster.start_archiver(place)
        has_base = until((place / "bases/000001").exists, 12)
        sale = cluster.commit_for_sure([kv("put", "gala", key="3", value="eve")])
        time.sleep(3)
        restored = command("restore", "--from", place, "--at", sale, "--dir", cluster.dir / "restored")
        said = restored.stderr.strip().splitlines()[-1].replace(str(place), "PLACE")
        seen = f"{'a' if has_base else 'no'} new base, the alert's age is {archive_age_s(cluster):.0f} s, and `restore` says: {said}"
        return restored.returncode == 0, seen


def check():
    control = in_background(lambda: story(splits=False))
    case = story(splits=True)
    right, seen = control.result()
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally("a sale under a running archiver cannot be restored", [("the shard has been split", *case)])


run(check, 90)
