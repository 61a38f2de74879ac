#!/usr/bin/env python3
"""An archive whose volume was away for two seconds must still restore the sales that its archiver reports.

While the volume is unmounted, the archiver writes its segments to the empty directory underneath, and lets the cluster
drop that log. When the volume is back it goes on with the next number. It never looks whether the segment before is
there, so it takes no new base, and nothing from then on can be restored until the next one is due, six hours later.

The script stands in for the unmount by renaming the directory. The control leaves it alone.
"""

import time

from archived import Local, command, last_line
from cluster import kv, require, run


def restore_after(is_unmounted):
    with Local() as cluster:
        place, volume = cluster.dir / "archive", cluster.dir / "volume"
        archiver = cluster.start_archiver(place)

        def sell(seconds):
            for _ in range(10 * seconds):
                timestamp = cluster.commit_for_sure([kv("add", "gala", key="sold", delta=1)])
                time.sleep(0.1)
            return timestamp

        sell(2)
        if is_unmounted:
            place.rename(volume)
            place.mkdir(exist_ok=True)
        sell(2)
        if is_unmounted:
            place.rename(cluster.dir / "underneath")
            volume.rename(place)
        last = sell(10)
        cluster.stop_archiver(archiver)
        said = (cluster.dir / "stderr").read_text().strip().splitlines()[-1]
        return command("restore", "--from", place, "--at", last, "--dir", cluster.dir / "restored"), said


def check():
    control, _ = restore_after(is_unmounted=False)
    require(control.returncode == 0, f"the control failed: {last_line(control)}")
    print("control: the last sale is restored")
    trial, said = restore_after(is_unmounted=True)
    return trial.returncode == 0, f'the archiver ends with "{said}", and the restore with "{last_line(trial)}"'


run(check)
