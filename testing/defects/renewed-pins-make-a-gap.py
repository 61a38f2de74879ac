#!/usr/bin/env python3
"""An archiver that is down for a minute, beside roomy disks, must lose no instant.

Each renewal of a pin logs all the pins, and the catalog keeps only 64 MiB of its log, whatever an archiver holds. With
1,024 pins, about one renewal of each overruns that. The archiver then gives up its chain. The control renews only a few times."""

import hashlib
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from archived import Local, command
from cluster import in_background, kv, require, run, tally

PINS = 1_024


def pin(cluster, number):
    headers = {"Authorization": f"Bearer {cluster.token}", "Ledgerline-App": f"report-{number // 64}"}
    with closing(cluster.connect()) as connection:
        connection.request("PUT", f"/v1/pins/{hashlib.sha512(bytes(number)).hexdigest()}", '{"ttl_s": 600}', headers)
        answer = connection.getresponse()
        require(answer.status == 200, f"a pin got {answer.read()}")


def story(renewals):
    with Local(secure=True) as cluster:
        place = cluster.dir / "archive"
        archiver = cluster.start_archiver(place)
        with ThreadPoolExecutor(32) as pool:
            grants = [{"app": f"report-{number}", "permissions": ["read:seats"]} for number in range(PINS // 64)]
            require(all(pool.map(lambda grant: cluster.call("POST", "/v1/tokens", grant).ok, grants)), "a token was refused")
            list(pool.map(lambda number: pin(cluster, number), range(PINS)))
        time.sleep(1)
        archiver.kill()
        for number in range(renewals):
            pin(cluster, number % PINS)
        archiver, sales = in_background(lambda: cluster.start_archiver(place)), []
        while not archiver.done():
            sales.append(cluster.commit_for_sure([kv("add", "gala", key="sold", delta=1)]))
        cluster.stop_archiver(archiver.result())
        spans = [line.split()[1:4:2] for line in command("archive", "verify", place).stdout.splitlines() if line.startswith("  from")]
        lost = sum(not any(first <= sale <= last.rstrip(",") for first, last in spans) for sale in sales)
        return not lost, f"`verify` lists {len(spans)} stretches, and {lost} of {len(sales)} sales are in none"


def check():
    control = in_background(lambda: story(20))
    case = story(1_024)
    right, seen = control.result()
    require(right, f"control: {seen}")
    print(f"control: {seen}")
    return tally("the archive has a gap", [("1,024 renewals", *case)])


run(check, 90)
