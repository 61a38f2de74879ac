#!/usr/bin/env python3
"""One damaged byte in `head`, or in the last log file, must not end all archiving to that place.

A backup mends a damaged `identity`, and passes over a damaged base. But it reads `head` and the last segment before
anything else, and exits if either is damaged. So does `archive`, at every restart, and neither has `--without`.

The control damages the newest base instead.
"""

from archived import Local, last_line
from cluster import kv, require, run, tally


def check():
    with Local() as cluster:
        def backup_after_damage_to(pattern):
            place = cluster.dir / f"archive-{pattern[:3]}"
            cluster.must_commit([kv("add", "gala", key="sold", delta=1)])
            cluster.must("backup", "--to", place)
            file = max(place.glob(pattern))
            content = bytearray(file.read_bytes())
            content[0] ^= 1
            file.write_bytes(content)
            result = cluster.operate("backup", "--to", place)
            return pattern, result.returncode == 0, last_line(result)

        control = backup_after_damage_to("bases/*")
        require(control[1], f"the control failed: {control[2]}")
        return tally("places that take no more backups", [backup_after_damage_to(it) for it in ("head", "log/*")])


run(check)
