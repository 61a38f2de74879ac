#!/usr/bin/env python3
"""`backup` gives up after a minute of failures, so that a scheduled one fails and somebody hears of it.

One decision group has lost its majority, and the other goes on selling large orders. No base can be taken, and the
backup warns of that every five seconds. But each full segment of the other group's log counts as progress, so it never
ends. It copies that log to its place for as long as the outage lasts, where nothing can be restored from it.

The control has the same outage and no load, and runs at the same time."""

import base64
import os
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from closed_group import DECIDERS, Scene
from cluster import doc, in_background, require, run

WATCH_S, ORDERS_PER_S = 120, 12


def sell(scene, stop):
    body = lambda: base64.b64encode(os.urandom(75_000)).decode()
    while not stop.wait(1 / ORDERS_PER_S):
        scene.commit(*(doc("put", f"buyer-{number}", key="order", body=body()) for number in range(12)))


def backup(scene):
    began = time.monotonic()
    result = scene.command("backup", "--to", scene.dir / "archive", limit_s=WATCH_S)
    return result.returncode, time.monotonic() - began


def check():
    with Scene("orders:documents:1") as idle, Scene("orders:documents:1") as busy:
        for scene in (idle, busy):
            scene.form()
            scene.must("backup", "--to", scene.dir / "archive")
            scene.stop(*DECIDERS)
        time.sleep(4)
        require(busy.commit(doc("put", "ann", key="order", body=1)) == "committed", "the other group does not sell")
        stop = threading.Event()
        control, seller = in_background(lambda: backup(idle)), in_background(lambda: sell(busy, stop))
        try:
            code, took = backup(busy)
        finally:
            stop.set()
            seller.result()
        control_code, control_took = control.result()
        require(control_code == 1, f"control: the backup ended with {control_code}")
        print(f"control: with no load, the backup gave up after {control_took:.0f} s")
        require(code != 0, "a backup succeeded without a decision group")
        megabytes = subprocess.run(["du", "-sm", busy.dir / "archive"], capture_output=True, text=True).stdout.split()[0]
    ending = "was still running" if code == 124 else "gave up"
    return code != 124, f"under load, the backup {ending} after {took:.0f} s, with {megabytes} MB in its place"


run(check, limit_s=170)
