#!/usr/bin/env python3
"""`bootstrap` must not form a used cluster again while that runs and calls the first hosts.

The first hosts are removed, and the cluster is rekeyed, as it should be once hosts have left with its keys. They are then
installed afresh from what `init` wrote. The real coordinators call, but refuse the old certificate before they show their
own, so the called node notes no stranger. In the control there is no `rekey`."""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from cluster import kv, new_id, require, run, tally
from operated import SMALL, Books, Site, eventually


def story(rekeys: bool) -> tuple[bool, str]:
    with Site(*SMALL) as site:
        stale = shutil.copytree(site.desk, site.dir / "stale")
        site.form()
        books, first = Books(site), site.nodes()
        books.sell(site)
        for number in (4, 5, 6):
            site.must("host", "add", site.host(number), "--spares", "2")
            site.start_new()
        require(eventually(lambda: "18 of 18" in site.must("status")), "the new nodes do not answer")
        time.sleep(3)
        for number in (1, 2, 3):
            site.must("host", "remove", site.host(number))
        site.stop(*first)
        later = site.nodes()
        if rekeys:
            (site.desk / "keys").rename(site.dir / "old-keys")
            site.must("rekey")
        site.stop(*later)
        site.install(*later)
        site.start(*later)
        require(site.serves(), "the real cluster does not serve")

        for name in first:
            shutil.rmtree(site.dir / "data" / name, ignore_errors=True)
            for witness in site.dir.glob(f"run/*/*/{name}.*"):
                witness.unlink()
        site.install(*first, desk=stale)
        site.start(*first)
        require(eventually(lambda: "9 of 9" in site.command("status", desk=stale).stdout), "the first nodes do not answer")
        time.sleep(3)
        said = site.command("bootstrap", "--if-new", desk=stale)
        if "Formed" not in said.stdout:
            return True, f"`bootstrap` forms nothing: {said.stderr.strip()[:90]}"
        print("the called node logged:", [line for line in site.log("coordinator-0").splitlines() if "refused the peer" in line][-1:])
        body = {"id": new_id(), "ops": [kv("put", "row-0", key="1", value="sold again", **{"if": "absent"})]}
        sale = site.send(body, "--cluster", str(stale / "cluster.toml"))
        statuses = [site.command("status", desk=desk).returncode for desk in (site.desk, stale)]
        return False, f"a second sale of a paid seat is {sale['outcome']}; `status` of the two clusters exits with {statuses}"


def check() -> tuple[bool, str]:
    with ThreadPoolExecutor() as pool:
        (right, seen), trial = pool.map(story, (False, True))
    require(right, f"control: {seen}")
    print(f"control, without a rekey: {seen}")
    return tally("formed again", [("after a rekey", *trial)])


run(check, limit_s=175)
