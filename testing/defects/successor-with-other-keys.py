#!/usr/bin/env python3
"""The coordinators are given up for lost, and formed anew with keys of a new authority, which the stores are told to trust too.
A seat is sold. Then the first coordinators wake. They know only the old authority, so no signature or secret of their
successors means anything to them. They must halt all the same. journal/bugs/lying-store-halts-decisions.md rests on this."""

import json
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
import tomllib

sys.dont_write_bytecode = True
from cluster import BINARY, Node, kv, new_id, require, run
from slow_links import Shaped


def command(*words):
    return subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True)


def free_address():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{listener.getsockname()[1]}"


def until(holds, seconds=30):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def new_keys(cluster, first):
    """A cluster file that has both authorities, and other addresses for the coordinators."""
    file = cluster.dir / "second/cluster.toml"
    file.parent.mkdir()
    shutil.copy(cluster.dir / "cluster.toml", file)
    require(command("rekey", "--cluster", file).returncode == 0, "rekey failed")
    both = (cluster.dir / "keys/nodes-ca.crt").read_text() + (file.parent / "keys/nodes-ca.crt").read_text()
    line = f"authority = {json.dumps(both)}"
    text = re.sub(r'authority = """.*?"""', lambda _: line, file.read_text(), flags=re.S)
    for entry in tomllib.loads(text)["node"]:
        if entry["name"] in [node.name for node in first]:
            text = text.replace(entry["peer"], free_address()).replace(entry["api"], free_address())
    file.write_text(text)
    return file


def started(cluster, file, node, data, keys):
    entry = next(it for it in tomllib.loads(file.read_text())["node"] if it["name"] == node.name)
    words = [BINARY, "node", "--cluster", file, "--name", node.name, "--data-dir", data, "--keys", keys]
    fresh = Node(node.name, node.store, f"https://{entry['api']}", data, words, 0)
    cluster.nodes.append(fresh)
    cluster.restart([fresh])
    return fresh


def speak_to(cluster, coordinator, keys):
    cluster.coordinator, cluster.token = coordinator, (keys / "root.token").read_text().strip()
    cluster.tls = ssl.create_default_context(cafile=keys / "nodes-ca.crt")


def check():
    cluster = Shaped("groups=1,seats=1,payments=1,orders=1")
    cluster.secure = True
    with cluster:
        first, stores = cluster.replicas(None), [node for node in cluster.nodes if node.store]
        cluster.must_commit([kv("put", "gala/A", key="0", value="ann")])
        time.sleep(1)
        for node in first:
            node.signal(signal.SIGSTOP)

        file = new_keys(cluster, first)
        old_keys, keys = cluster.dir / "keys", file.parent / "keys"
        cluster.kill(stores)
        for node in stores:
            started(cluster, file, node, node.data, old_keys)
        second = [started(cluster, file, node, file.parent / node.name, keys) for node in first]
        speak_to(cluster, second[0], keys)
        sales = []

        def sells():
            for node in first + stores:
                command("vouch", "--cluster", file, "--name", node.name, "--accept-loss", "--yes")
            id = new_id()
            sale = [kv("put", "gala/A", key=id, value="bob")]
            sales.extend([id] * cluster.commit(sale, id=id, timeout_ms=1000).ok)
            return len(sales) >= 3

        require(until(sells, 60), f"the successors sold nothing: {command('status', '--cluster', file).stdout}")
        time.sleep(1)
        cluster.kill(second)

        for node in first:
            node.signal(signal.SIGCONT)
        speak_to(cluster, first[0], old_keys)
        time.sleep(3)
        leader = cluster.groups()["decision-0"]["leader"]
        if leader:
            command("drain", "--cluster", cluster.dir / "cluster.toml", "--name", leader)
        time.sleep(3)
        reply = cluster.call("POST", f"/v1/transactions/{sales[-1]}/resolve?timeout_ms=2000")
        is_denied = reply.body.get("outcome") == "aborted"
        has_halted = "HALTED" in command("status", "--cluster", cluster.dir / "cluster.toml").stdout
        require(is_denied or has_halted, f"they neither halted nor answered: {reply}")
        return not is_denied, f"the first coordinators say of the paid order: {reply}"


run(check, limit_s=150)
