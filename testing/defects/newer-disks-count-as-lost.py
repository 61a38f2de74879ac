#!/usr/bin/env python3
"""Putting the newer disks back must undo a mistaken restore of every coordinator.

They are put back one at a time, while the first coordinator cannot reach the third. Every replica of the
catalog then counts as lost, though each holds everything, and `status` offers no command.
"""

import os
import re
import subprocess
import sys
import time

from cluster import require, run
from disks import wait_until
from restores import Restored


def enter_own_network():
    if "LEDGERLINE_HAS_OWN_NETWORK" not in os.environ:
        environment = {**os.environ, "LEDGERLINE_HAS_OWN_NETWORK": "1"}
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], environment)


def nft(rule):
    require(subprocess.run(["nft", rule]).returncode == 0, f"nft refused: {rule}")


def cut(cluster, one, other):
    """The firewall knows a sender by its process's group id."""
    nft("table inet cuts { chain out { type filter hook output priority 0; }; }")
    settings = (cluster.dir / "cluster.toml").read_text()
    for sender, receiver in ((one, other), (other, one)):
        port = re.search(rf'name = "{receiver.name}"\n.*:(\d+)"', settings)[1]
        nft(f"add rule inet cuts out meta skgid {sender.gid} tcp dport {port} drop")


def check():
    require(subprocess.run(["ip", "link", "set", "lo", "up"]).returncode == 0, "there is no loopback")
    with Restored() as cluster:
        nodes = cluster.replicas(None)
        cluster.kill(cluster.nodes)
        for gid, node in enumerate(nodes, 5000):
            node.gid = gid
            node.command = ["setpriv", "--regid", str(gid), "--clear-groups", *node.command]
        cluster.restart(cluster.nodes)
        require(wait_until(lambda: cluster.operate("status").returncode == 0, 20), "the nodes did not start")

        cluster.start_selling()
        time.sleep(1)
        older = [cluster.copy(node, "older") for node in nodes]
        time.sleep(2)
        cluster.use_up_terms("catalog")
        cluster.stop_selling()
        newer = [cluster.copy(node, "newer") for node in nodes]
        cluster.boot_from(nodes, older)
        time.sleep(4)

        cut(cluster, nodes[0], nodes[2])
        for node, copy in zip(nodes, newer):
            cluster.boot_from([node], [copy])
            time.sleep(2)
            cluster.revive()
            time.sleep(2)
        nft("flush chain inet cuts out")
        return cluster.follow_status()


enter_own_network()
run(check, limit_s=100)
