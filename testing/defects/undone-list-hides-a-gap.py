#!/usr/bin/env python3
"""`undone.jsonl` must list every later commit, or the restore must say that it does not.

Two backups go to one place, with sales between them, and the first is restored. Between the two the archive has the log
of one decision group, and not that of the other. The list has the first group's payments from all over that time, so it
looks whole. The other group's are missing, and neither the restore nor the file says a word of it.

The control has so few sales between the backups that the coordinators still have all of their log.
"""

import json
import re

from archived import Local, command, last_line
from cluster import ledger, require, run, transfer
from gaps import fill_the_first_of_two

PAYMENTS = 40


def listed(megabytes):
    with Local("--shape", "groups=2,coordinators=3") as old:
        place = old.dir / "backups"
        old.commit_for_sure([ledger("open", "ann", overdraft=True), ledger("open", "gala")])
        instant = old.must("backup", "--to", place).split(" up to ")[1].split()[0]
        paid = set()
        for _ in range(PAYMENTS):
            paid.add(old.commit_for_sure([transfer("ann", "gala", 100)]))
            fill_the_first_of_two(old, megabytes // PAYMENTS)
        old.must("backup", "--to", place)
        restored = command("restore", "--from", place, "--at", instant, "--dir", old.dir / "restored")
        require(restored.returncode == 0, last_line(restored))
        with open(old.dir / "restored/undone.jsonl") as file:
            found = paid & {json.loads(line).get("timestamp") for line in file}
        return len(found), (restored.stderr + restored.stdout).replace(str(old.dir), "")


def check():
    found, _ = listed(megabytes=0)
    require(found == PAYMENTS, f"the control lists {found} payments")
    print("control: without a gap, every payment is listed")
    found, said = listed(megabytes=120)
    print(said.strip())
    is_told = bool(re.search(r"\b(warning|gap|incomplete|missing|lacks?)\b", said, re.IGNORECASE))
    return found == PAYMENTS or is_told, f"{found} of {PAYMENTS} later payments are listed, and the restore {'says' if is_told else 'does not say'} that some are missing"


run(check, limit_s=120)
