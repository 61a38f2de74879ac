#!/usr/bin/env python3
"""`undone.jsonl` must list only commits that the restored cluster lacks, each once, since its lines are to be sent again.

After a gap in one decision group's log, an archiver begins every group's log anew, where the group's last member says
that it ends. If that member is behind, commits that the archive has already are copied again. A restore lists every
commit of a later chain as undone, whatever its timestamp. So the documented replay makes those payments twice.

The gap here is the ordinary one between two backups, and one coordinator of six is cut off from the rest of its group.
The control has the same gap, and no cut.
"""

import json
import subprocess

from archived import Local, command, last_line
from cluster import BINARY, ledger, require, run, transfer
from gaps import fill_the_first_of_two
from slow_links import CUT, Links

PAYMENTS = 20


def balance_after_the_replay(is_cut):
    with Local("--shape", "groups=2") as old:
        place, groups = old.dir / "backups", old.groups()
        *others, last = groups["decision-1"]["members"]
        require(last != groups["decision-0"]["members"][-1], "both groups have the same last member")
        links = Links(old, [(last, other) for other in others])
        old.coordinator = next(node for node in old.nodes if node.name == others[0])
        old.commit_for_sure([ledger("open", "ann", overdraft=True), ledger("open", "gala")])
        for other in others if is_cut else []:
            links.set(last, other, CUT)
        for _ in range(PAYMENTS):
            old.must_commit([transfer("ann", "gala", 100)])
        instant = old.must("backup", "--to", place).split(" up to ")[1].split()[0]

        fill_the_first_of_two(old, 120)
        old.must("backup", "--to", place)
        old.kill(old.nodes)
        require(command("archive", "verify", place).stdout.count("  from ") == 2, "there is no gap between the backups")

        restored = command("restore", "--from", place, "--at", instant, "--dir", old.dir / "restored")
        require(restored.returncode == 0, last_line(restored))
        with open(old.dir / "restored/undone.jsonl") as file:
            lines = [line for line in file if '"ledger.transfer"' in line[:200]]
        early = sum(json.loads(line)["timestamp"] <= instant for line in lines)
        with Local(restored=old.dir / "restored") as new:
            balance = lambda: new.must_read(ledger("balance", "gala"))["balance"]
            require(balance() == 100 * PAYMENTS, "the restored cluster lacks payments")
            for line in lines:
                body = '{"ops":' + line[line.index("["):]
                subprocess.run([BINARY, "send", "-", "--cluster", new.file], input=body, text=True, capture_output=True)
            return early, balance()


def check():
    control = balance_after_the_replay(is_cut=False)
    require(control == (0, 100 * PAYMENTS), f"the control gave {control}")
    print("control: without the cut, no payment is listed or made twice")
    early, balance = balance_after_the_replay(is_cut=True)
    seen = f"{early} payments from before the instant are listed as undone. After the replay the payee has {balance}, and was paid {100 * PAYMENTS}"
    return (early, balance) == control, seen


run(check, limit_s=170)
