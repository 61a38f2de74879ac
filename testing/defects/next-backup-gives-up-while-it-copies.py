#!/usr/bin/env python3
"""`backup` may give up after a minute of failures, but not after a minute of steady copying.

While anybody reads the change feed, as the mirror does, the coordinators keep a day of log. The next backup to a used
place copies all of that before it begins its base. Copying the log counts as no progress, so after a minute it exits
with "no progress for 60 s: nobody answers", and there is no new base. A day of real sales takes far longer than that.

Here a link of 12 Mbit/s to the coordinators stands in for the size of the log. The control backs up to a new place.
"""

import socket
import subprocess

from archived import Local, command, last_line
from cluster import in_background, require, run
from disks import order
from narrow_links import NarrowLinks


def check():
    with Local("--shape", "groups=1") as cluster:
        links, text, distant = NarrowLinks(12), cluster.file.read_text(), cluster.dir / "distant.toml"
        for node in cluster.coordinators:
            listener = socket.create_server(("127.0.0.1", 0))
            in_background(lambda ends=(listener, node.address): links.serve(*ends))
            text = text.replace(f':{node.address[1]}"', f':{listener.getsockname()[1]}"')
        distant.write_text(text)
        links.is_slow = True
        backup = lambda place: command("backup", "--to", cluster.dir / place, "--cluster", distant, limit_s=125)

        require(backup("nightly").returncode == 0, "the first backup failed")
        require(cluster.call("GET", "/v1/changes?after=now").ok, "the feed was not read")
        for _ in range(150):
            cluster.commit_for_sure(order("bulk"))
        control = backup("new")
        require(control.returncode == 0, f"the control failed: {last_line(control)}")
        print("control: a backup to a new place succeeds over the same links")
        try:
            trial = backup("nightly")
        except subprocess.TimeoutExpired:
            require(False, "the backup did not end in time")
        return trial.returncode == 0, f"after fetching {links.slow_bytes // 10**6} MB, the next backup exits with {trial.returncode}: {last_line(trial)}"


run(check, limit_s=175)
