#!/usr/bin/env python3
"""`backup` must work while one coordinator of three is cut off from the other two, and the cluster sells.

An archiver begins each group's log where that group's last member says that it ends. A member that is cut off names
the place at which it stopped, and the others have dropped the log from there. They refuse, it says "not yet", and the
archiver waits for it, although a majority serves. `backup` gives up after a minute, and `archive` copies nothing.

The control is the same backup once that coordinator has been killed.
"""

import subprocess

from archived import Local, last_line
from cluster import require, run
from disks import order
from slow_links import CUT, Links


def check():
    with Local("--shape", "groups=1") as cluster:
        *others, last = cluster.groups()["decision-0"]["members"]
        links = Links(cluster, [(last, other) for other in others])
        # A cluster that has logged under 64 MiB keeps all of it.
        for megabyte in range(130):
            if megabyte == 100:
                for other in others:
                    links.set(last, other, CUT)
            cluster.commit_for_sure(order("bulk"))
        try:
            trial = cluster.operate("backup", "--to", cluster.dir / "trial", limit_s=80)
        except subprocess.TimeoutExpired:
            trial = subprocess.CompletedProcess([], 124, "", "no end in 80 s")
        cluster.commit_for_sure(order("bulk"))
        status = cluster.operate("status").returncode

        cluster.kill([node for node in cluster.nodes if node.name == last])
        control = cluster.operate("backup", "--to", cluster.dir / "control")
        require(control.returncode == 0, f"the control failed: {last_line(control)}")
        print(f"control: with {last} dead, the backup succeeds")
        return trial.returncode == 0, f"with {last} cut off, `status` exits with {status}, and `backup` with {trial.returncode}: {last_line(trial)}"


run(check, limit_s=170)
