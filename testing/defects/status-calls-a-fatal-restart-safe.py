#!/usr/bin/env python3
"""`status --before-restart HOST` must exit with 0 only if that restart stops no group.

One host of three has been of no use to its groups for 12 s: it is cut off from the other two, or its fsyncs hang. Its
API still answers the operator. Sales go on with the other two. `status` shows each group's lag, yet says "all sound"
and "Safe to restart" of a second host. Stopping that one stops every sale until it is back.

The control has no fault. A case also passes if the command refuses the restart."""

import os
import subprocess
import sys
import time

sys.dont_write_bytecode = True
if "IN_OWN_NETWORK" not in os.environ:
    os.environ["IN_OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv])
from cluster import BINARY, kv, new_id, require, run, tally
from upgraded import Upgraded

GROUP, FAULT_S, WATCH_S, PROMISE_S = 4242, 12, 10, 5


def time_to_sell(site, gateway):
    began = time.monotonic()
    while time.monotonic() - began < WATCH_S:
        body = {"id": new_id(), "timeout_ms": 1000, "ops": [kv("put", "gala", key=new_id(), value="sold")]}
        if site.call("POST", "/v1/transactions", body, node=gateway).ok:
            break
    return time.monotonic() - began


def cut_off(site, host):
    ports = ", ".join({node["peer"].split(":")[1] for node in site.nodes().values()})
    drops = f"meta skgid {GROUP} tcp dport {{ {ports} }} drop; ip daddr {host} tcp dport {{ {ports} }} drop;"
    rules = f"table inet cut {{ chain out {{ type filter hook output priority 0; {drops} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def hang_syncs(site, host):
    for name in site.on(host):
        calls = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=60s"]
        site.tracers.append(subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *calls, "-p", str(site.children[name].pid)]))


def scene(fault):
    with Upgraded(BINARY, "--spares", "0", "--decision-groups", "1") as site:
        (sick, restarted, well), site.tracers = site.zones, []
        gateway = next(name for name in site.on(well) if name.startswith("coordinator"))
        try:
            os.setegid(GROUP)
            site.start(*site.on(sick))
            os.setegid(0)
            site.form()
            fault(site, sick)
            end = time.monotonic() + FAULT_S
            while time.monotonic() < end:
                took = time_to_sell(site, gateway)
                time.sleep(0.02)
            require(took < 1, "nothing was sold although two hosts of three were well")
            status = site.command("status", "--before-restart", restarted)
            if status.returncode != 0:
                return status.returncode == 5, f"the restart was refused with {status.returncode}", False
            site.stop(*site.on(restarted))
            took = time_to_sell(site, gateway)
            sale = f"no sale in {WATCH_S} s" if took >= WATCH_S else f"a sale after {took:.1f} s"
            return took < PROMISE_S, f'"{status.stdout.splitlines()[-1]}", and then {sale}', True
        finally:
            for tracer in site.tracers:
                tracer.kill()
                tracer.wait()
            subprocess.run(["nft", "delete", "table", "inet", "cut"], capture_output=True)


def check():
    right, seen, was_allowed = scene(lambda *_: None)
    require(right and was_allowed, f"control: {seen}")
    print(f"control: {seen}")
    cases = [("another host is cut off from its peers", cut_off), ("another host's fsyncs hang", hang_syncs)]
    return tally("restarts that were called safe and stopped sales", [(name, *scene(fault)[:2]) for name, fault in cases])


run(check, limit_s=170)
