#!/usr/bin/env python3
"""A decision group that has forgotten a commit halts, if a shard that answers knows better (docs/guarantees.md).

A merged shard remembers only the sum of its parents' places in each feed. So one forgotten commit in one parent is hidden
by one surplus commit in the other. That takes two losses, the second against the advice of docs/recovery.md:

1. A sale in one shard. The decision group goes back to disks from before it, and the operator accepts that loss.
2. A sale in the other shard, and a merge of the two.
3. The group's disks from step 1 are found and put back.

The group then serves, and calls the second sale aborted. In the control there is no merge, and the group halts.
"""

import json
import shutil
import time

from closed_group import DECIDERS, Scene
from cluster import kv, require, run
from operated import eventually


def swap_disks(site, save=None, load=None):
    site.stop(*DECIDERS)
    for name in DECIDERS:
        data = site.dir / "data" / name / "decision-0"
        if save:
            shutil.copytree(data, site.dir / save / name)
        if load:
            shutil.rmtree(data)
            shutil.copytree(site.dir / load / name, data)
            for witness in (site.dir / "run").rglob(f"{name}.*"):
                witness.unlink()
    site.start(*DECIDERS)
    time.sleep(3)


def sell(site, id, partition):
    return site.call("/v1/transactions", {"id": id, "ops": [kv("put", partition, key=id, value="sold")]}).get("outcome") == "committed"


def partitions_by_shard(site):
    """Finds them by which shard counts a read."""
    leader, found = site.leader([f"seats-0{it}" for it in "abc"]), {}
    reads = lambda: json.dumps(site.replica(leader)["work"]).split('"reads": ')[1].split(",")[0]
    for partition in map(str, range(20)):
        before = reads()
        site.call("/v1/reads", {"reads": [kv("get", partition, key="k")]})
        found[reads() == before] = partition
    return found[False], found[True]


def accept_the_loss(site, names):
    def vouch():
        if any(site.replica(name).get("serving") for name in names):
            return True
        for name in names:
            if '"halt": {' in json.dumps(site.replica(name)):
                site.command("vouch", "--name", name, "--accept-loss")

    require(eventually(vouch), f"{names} did not go on: {site.command('status').stdout}")


def trial(merges):
    with Scene("seats:kv:2", spares=1) as site:
        site.form()
        ids, (one, other) = site.ids_of_the_deciders(), partitions_by_shard(site)
        swap_disks(site, save="early")
        require(sell(site, ids[0], one), "the first sale failed")
        time.sleep(1)
        swap_disks(site, save="found", load="early")
        accept_the_loss(site, DECIDERS)
        shard = [f"seats-0{it}" for it in "abc"]
        site.stop(*shard)
        site.start(*shard)
        accept_the_loss(site, shard)
        require(sell(site, ids[1], other), "the second sale failed")
        time.sleep(1)
        for group in site.call("/v1/status")["groups"]:
            for loss in group["losses"]:
                site.must("losses", "--clear", loss["id"])
        if merges:
            site.must("shard", "merge", "seats-0", "seats-1")
        swap_disks(site, load="found")
        outcome = site.call(f"/v1/transactions/{ids[1]}/resolve", {}).get("outcome")
        return outcome != "aborted", f"the second sale is now {outcome}, and `status` exits with {site.command('status').returncode}"


def check():
    right, seen = trial(merges=False)
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return trial(merges=True)


run(check, limit_s=170)
