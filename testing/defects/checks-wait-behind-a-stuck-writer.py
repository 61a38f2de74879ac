#!/usr/bin/env python3
"""One who waits in line for a key holds nothing (docs/guide.md, Hot keys).

Every sale checks that the event is open. One sale is in doubt, because its decision group is down, and the others share the key
with it. Then one client keeps trying to write that key. It cannot, but each later sale queues behind it for two seconds.

In the control nobody writes the key.
"""

import time

from closed_group import Scene
from cluster import in_background, kv, new_id, require, run

FLAG = kv("put", "gala", key="open", value="yes")


def sale():
    return [kv("check", "gala", key="open", **{"if": "present"}), kv("put", "gala/A", key=new_id(), value="sold")]


def sell(site, end):
    seen = []
    while (start := time.monotonic()) < end:
        seen.append((site.commit(*sale()), time.monotonic() - start))
    failed, slow = sum(it != "committed" for it, _ in seen), sum(took > 1.5 for _, took in seen)
    return failed + slow == 0, f"of {len(seen)} sales in 8 s, {slow} took over 1.5 s and {failed} failed"


def keep_writing(site, end):
    while time.monotonic() < end:
        site.commit(FLAG)


def check():
    with Scene("seats:kv:1") as site:
        site.form()
        require(site.commit(FLAG) == "committed", "the event was not opened")
        site.stop_the_deciders("seats-0", {"ops": sale()})
        is_prompt, seen = sell(site, time.monotonic() + 8)
        require(is_prompt, f"control: {seen}")
        print(f"control: {seen}")
        end = time.monotonic() + 8
        in_background(lambda: keep_writing(site, end))
        return sell(site, end)


run(check)
