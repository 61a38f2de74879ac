#!/usr/bin/env python3
"""What failed tries at a base have left must not keep a place full for good.

docs/backup.md: `prune` "removes what no later instant needs, and what killed writers left", and "works on a full disk".

Each try leaves its pieces in `runs/N`, where N is the next base's number. `prune` keeps all of those until base N is complete,
and no later try removes the ones that it has no use for. If the lending replica restarts during a backup, the copy begins
again from another, whose files differ. A place with room for one more base, but not for two, is then full. No base fits,
`prune` removes nothing, and every backup fails until somebody deletes files inside the archive, or gives it more room.

The place has an earlier backup, and room for the next and a third more. In the control no replica restarts.
"""

import base64
import os
import shutil
import signal
import subprocess

from archived import Local, command, last_line, until
from cluster import BINARY, doc, require, run
from disks import MB, enter_own_mounts, mount

DATA_MB = 90


def size_of(path):
    return sum(
        os.path.getsize(f"{root}/{name}")
        for root, _, names in os.walk(path)
        for name in names
        if "#" not in name
    )


def backs_up_again(does_restart):
    with Local("--shape", "groups=1") as cluster:
        place, spacious = cluster.dir / "place", cluster.dir / "spacious"
        place.mkdir()
        mount("-t", "tmpfs", "-o", f"size={1000 * MB}", "tmpfs", place)
        cluster.cleanup.callback(subprocess.run, ["umount", "--lazy", place])
        cluster.must("backup", "--to", place)
        for number in range(DATA_MB * 2):
            bodies = (base64.b64encode(os.urandom(100_000)).decode() for _ in range(4))
            cluster.commit_for_sure(
                [doc("put", "ann", key=f"{number}-{at}", body=it) for at, it in enumerate(bodies)]
            )
            if number % 20 == 0:  # Replicas that have ever restarted have files of their own.
                replica = cluster.replicas("orders")[number % 3]
                cluster.kill([replica])
                cluster.restart([replica])
        require(
            until(
                lambda: (
                    cluster.operate("status").stdout.count("all sound") == len(cluster.groups())
                ),
                30,
            ),
            "not all is sound",
        )

        # A rehearsal shows how much room the backup needs.
        shutil.copytree(place, spacious)
        cluster.must("backup", "--to", spacious)
        base = size_of(spacious / "runs")
        mount("-o", f"remount,size={size_of(spacious) + base // 3}", place)
        shutil.rmtree(spacious)

        backup = cluster._spawn(
            [BINARY, "backup", "--to", place, "--cluster", cluster.file], stdout=subprocess.DEVNULL
        )
        if does_restart:
            while size_of(place / "runs") < base // 2:
                require(backup.poll() is None, "the backup ended too soon")
            backup.send_signal(signal.SIGSTOP)
            lender = [
                it for it in cluster.nodes if it.name == cluster.groups()["orders-0"]["members"][-1]
            ]
            cluster.kill(lender)
            backup.send_signal(signal.SIGCONT)
            until(lambda: backup.poll() is not None, 3)
            cluster.restart(lender)
        print(
            f"{'with' if does_restart else 'without'} a restart, the backup exits with {backup.wait()}"
        )
        pruned = command("archive", "prune", place, "--before", "2999-01-01T00:00:00Z")
        print(
            f"  prune: {last_line(pruned)}. A base takes {base // MB} MB, and `runs` has {size_of(place / 'runs') // MB}"
        )
        again = cluster.operate("backup", "--to", place, limit_s=200)
        print(f"  the next backup: {last_line(again).replace(str(place), 'PLACE')}")
        return again.returncode == 0


def check():
    require(backs_up_again(does_restart=False), "the control failed")
    is_right = backs_up_again(does_restart=True)
    return (
        is_right,
        f"after a replica's restart and a prune, the next backup {'ends' if is_right else 'still finds the place full'}",
    )


enter_own_mounts()
run(check, limit_s=500)
