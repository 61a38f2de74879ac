#!/usr/bin/env python3
"""A token that was revoked before a backup began must stay revoked in a cluster that is restored from it.

A backup waits until it has each decision group's log up to a fresh timestamp, but for no place in the catalog's. It takes
the catalog from the last member, and asks one more member in each round of 0.4 s. If those are behind, as a minority
that is cut off is, it reports success with the tokens as they were when the cut began.

Three backups are tried, since a slow one may come round to the majority. In the control the cut follows the revocation.
"""

import time

from archived import Local, command, last_line
from cluster import kv, require, run
from slow_links import CUT, Links

SALE = {"ops": [kv("put", "gala", key="A1", value="stolen")]}


def check():
    with Local("--shape", "groups=1,coordinators=10", "--coordinator-replicas", 5, secure=True) as old:
        members = old.groups()["catalog"]["members"]
        pairs = [(one, other) for one in members[3:] for other in members[:3]]
        links = Links(old, pairs)
        control, trial = (old.call("POST", "/v1/tokens", {"app": "shop", "permissions": ["write:seats"]}).body for _ in range(2))
        old.must("token", "revoke", control["id"])
        for pair in pairs:
            links.set(*pair, CUT)
        old.must("token", "revoke", trial["id"])
        time.sleep(3)
        require(old.call("POST", "/v1/transactions", SALE, token=trial["token"]).status == 401, "the token was not revoked")
        for number in range(3):
            old.must("backup", "--to", old.dir / f"backup-{number}")
        old.kill(old.nodes)

        answers = []
        for number in range(3):
            restored = command("restore", "--from", old.dir / f"backup-{number}", "--dir", old.dir / f"restored-{number}")
            require(restored.returncode == 0, last_line(restored))
            with Local(restored=old.dir / f"restored-{number}", secure=True) as new:
                refusal, answer = (new.call("POST", "/v1/transactions", SALE, token=it["token"]) for it in (control, trial))
                require(refusal.status == 401 and answer.status in (200, 401), f"the control got {refusal}, and the trial {answer}")
                answers.append(answer.status)
        print("control: a token that was revoked before the cut gets 401")
        return 200 not in answers, f"in the three restored clusters, a commit with the revoked token gets {answers}"


run(check, limit_s=150)
