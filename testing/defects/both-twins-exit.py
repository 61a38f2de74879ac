#!/usr/bin/env python3
"""Of two machines that run one coordinator, one must stay.

docs/recovery.md: "The two displace each other until one of them exits with 3". But each replica counts its own
displacements, and a coordinator has several. The old machine can lose twice in one group while the new one loses twice in
another. Both then exit with 3, which the unit does not restart.

It is a race, so the old machine comes back several times, in several clusters. In the control it stays off.
"""

import re
import shutil
import sys
import threading
import time

sys.dont_write_bytecode = True
from cluster import in_background, kv, new_id, require, run
from operated import Site, eventually

NAME = "coordinator-1"
TRYING_S = 65
CLUSTERS = 5
RETURNS = 4


def start_the_new_machine(site):
    home, usual = site.dir / "new", site.environment
    site.environment = {**usual, "LEDGERLINE_RUNTIME_DIR": str(home / "run")}
    site.spawn("new", "node", "--name", NAME, "--data-dir", "data", "--exit-with-stdin", cwd=home)
    site.environment = usual

    def is_sound():
        groups = site.command("status", desk=home).stdout.split("\n\n")[0].splitlines()[1:]
        return groups and all("all sound" in line for line in groups)

    require(eventually(is_sound, 20), "the new machine did not catch up")


def sell(site, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        site.send({"id": new_id(), "ops": [kv("add", "p", key="n", delta=1)]})


def ends_of_returns(enough):
    """The exit statuses of the two machines, after each return of the old one."""
    with Site("--spares", "0", "--decision-groups", "6", stores=["seats:kv:1"]) as site:
        site.form()
        site.stop(NAME)
        home = shutil.copytree(site.desk, site.dir / "new")
        (home / "run").mkdir(mode=0o700)
        before, name, after = (home / "cluster.toml").read_text().partition(f'name = "{NAME}"')
        (home / "cluster.toml").write_text(before + name + re.sub(r"[\d.]+:", f"{site.host(9)}:", after, count=2))
        for _ in range(RETURNS):
            start_the_new_machine(site)
            sell(site, 2)
            require(site.children["new"].poll() is None, "control: the new machine's node ended by itself")
            site.start(NAME)
            sell(site, 1.5)
            ends = [site.children[it].poll() for it in (NAME, "new")]
            if ends == [3, 3]:
                print(*(site.log(it).splitlines()[-1] for it in (NAME, "new")), sep="\n")
                enough.set()
            yield ends
            if enough.is_set():
                return
            site.stop(NAME, "new")


def keep_trying(enough):
    ends = []
    while not enough.is_set():
        ends += ends_of_returns(enough)
    return ends


def check():
    enough = threading.Event()
    jobs = [in_background(lambda: keep_trying(enough)) for _ in range(CLUSTERS)]
    enough.wait(TRYING_S)
    enough.set()
    ends = [it for job in jobs for it in job.result()]
    return [3, 3] not in ends, f"both machines exited with 3 at {ends.count([3, 3])} of {len(ends)} returns"


run(check, limit_s=89)
