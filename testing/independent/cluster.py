"""A cluster started by `ledgerline dev`, and the ways to harm its nodes."""

import asyncio
import contextlib
import json
import os
import re
import select
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections import Counter
from pathlib import Path

from firewall import Firewall
from links import Links

MOST_NODES_WITH_PROXIES = 12  # The number of links grows with the square.
PATIENCE_S = 60
DEAD_ADDRESS = "127.0.0.1:1"
ESTABLISHED = "01"  # In /proc/net/tcp.
COUNTER = re.compile(r"^ledgerline_(\w+)_total(?:\{.*\})? (\d+)$", re.MULTILINE)
HALT = re.compile(r"^.*(?:serving nobody|halt|panick).*$", re.IGNORECASE | re.MULTILINE)


class Stuck(Exception):
    """The cluster did not recover, so the run cannot go on."""


class Node:
    def __init__(self, entry, log, witnesses):
        self.name, self.role, self.url = entry["name"], entry["role"], entry["http"]
        self.store = entry.get("store")
        self.command, self.data_dir = entry["command"], Path(entry["data_dir"])
        self.old_disk = self.data_dir.with_name(self.name + ".old")
        self.log, self.witnesses, self.group_id = log, witnesses, None
        self.pidfd = os.pidfd_open(entry["pid"])  # Unlike a pid, it never names another process.
        self.child, self.environment = None, {}
        self.killed = self.harmed = False

    def has_exited(self):
        poll = select.poll()
        poll.register(self.pidfd, select.POLLIN)
        return bool(poll.poll(0))

    def send(self, number):
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, number)

    def start(self):
        if self.child:
            self.child.wait()
        os.close(self.pidfd)
        # Popen's own `group` would copy this whole process for each node, and stall every client.
        setpriv = ["setpriv", f"--regid={self.group_id}", "--keep-groups"] if self.group_id else []
        with self.log.open("a") as log:
            self.child = subprocess.Popen(
                setpriv + self.command, stdout=log, stderr=log, env=os.environ | self.environment
            )
        self.pidfd = os.pidfd_open(self.child.pid)
        self.killed = False

    def ports_dialled(self):
        """The far ports of the running process's established TCP connections."""
        sockets = set()
        for descriptor in Path(f"/proc/{self.child.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                sockets.add(os.readlink(descriptor))
        rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
        own = (row for row in rows if row[3] == ESTABLISHED and f"socket:[{row[9]}]" in sockets)
        return {int(row[2].split(":")[1], 16) for row in own}

    def save_disk(self):
        shutil.rmtree(self.old_disk, ignore_errors=True)
        shutil.copytree(self.data_dir, self.old_disk)

    def wipe_disk(self):
        shutil.rmtree(self.data_dir)

    def delete_logs(self):
        for path in list(self.data_dir.rglob("log-*")):
            path.unlink()

    def corrupt_disk(self):
        """Flips a bit in every 4 KiB, beyond the first, of each log and table."""
        for path in self.data_dir.rglob("*"):
            if path.is_file() and path.name.startswith(("log-", "run-")):
                with path.open("r+b") as file:
                    for offset in range(4099, min(path.stat().st_size, 2**20), 4096):
                        (byte,) = os.pread(file.fileno(), 1, offset)
                        os.pwrite(file.fileno(), bytes([byte ^ 16]), offset)

    def restore_disk(self):
        self.wipe_disk()
        shutil.copytree(self.old_disk, self.data_dir)

    def swap_disks(self):
        aside = self.data_dir.rename(self.data_dir.with_name(self.name + ".aside"))
        self.old_disk.rename(self.data_dir)
        aside.rename(self.old_disk)

    def forget_witnesses(self):
        files = list(self.witnesses.rglob(f"{self.name}.*"))
        if not files:
            raise Stuck(f"{self.name} has no witness to forget")
        for path in files:
            path.unlink()

    def restore_disk_and_reboot(self):
        self.restore_disk()
        self.forget_witnesses()


class Cluster:
    def __init__(self, binary, directory, shape, secure, replicas=3):
        self.directory, self.nodes, self.links, self.client = directory, {}, None, None
        self.binary, self.peer_ports, self.logs_read = binary, set(), Counter()
        self.companions = []  # A pidfd for each program that loads it, and must not outlive it.
        self.witnesses = Path(tempfile.mkdtemp(prefix="ledgerline-independent-", dir="/dev/shm"))
        os.environ["LEDGERLINE_RUNTIME_DIR"] = str(self.witnesses)
        command = [binary, "dev", "--dir", directory, "--shape", shape] + ["--secure"] * secure
        command += ["--coordinator-replicas", str(replicas)] if replicas != 3 else []
        self.dev = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        if not any(line.startswith("ready") for line in self.dev.stdout):
            raise Stuck("`ledgerline dev` ended before it was ready")
        for entry in json.loads((directory / "nodes.json").read_text()):
            log = directory / "logs" / f"{entry['name']}.restarted.log"
            self.nodes[entry["name"]] = Node(entry, log, self.witnesses)
        self.all = list(self.nodes.values())
        self.coordinators = [node for node in self.all if node.role == "coordinator"]
        self.ca_file = directory / "keys/nodes-ca.crt" if secure else None
        self.token = (directory / "keys/root.token").read_text().strip() if secure else None
        self.metrics_token = (
            (directory / "keys/metrics.token").read_text().strip() if secure else None
        )

    def close(self):
        for pidfd in self.companions:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(pidfd, signal.SIGKILL)
        for node in self.all:
            node.send(signal.SIGKILL)
        self.dev.terminate()
        self.dev.wait()
        if self.links:
            self.links.close()
        shutil.rmtree(self.witnesses, ignore_errors=True)

    def forget_witnesses(self):
        files = [path for path in self.witnesses.rglob("*") if path.is_file()]
        if not files:
            raise Stuck("there are no witnesses to forget")
        for path in files:
            path.unlink()

    async def patiently(self, awaitable, complaint):
        try:
            await asyncio.wait_for(awaitable, PATIENCE_S)
        except TimeoutError:
            raise Stuck(complaint) from None

    async def counters(self, node):
        """A node's counters, summed over its replicas, or none if it does not answer."""
        _, answer = await self.client.http(node.url, "GET", "/metrics", token=self.metrics_token)
        totals = Counter()
        for name, value in COUNTER.findall(answer.get("text", "")):
            totals[name] += int(value)
        return totals

    async def note_counters(self):
        """Records what each running process says of itself, to show what the faults reached."""
        for node, totals in zip(self.all, await asyncio.gather(*map(self.counters, self.all))):
            if totals:
                life = f"{node.name} {node.child and node.child.pid}"
                counts = {"replayed": totals["replayed"], "copies": totals["snapshots_installed"]}
                self.client.mark("counters", life=life, lost=totals["lost"], **counts)

    def note_halts(self, group=None):
        """Records each halt or panic that has been logged since the last call. It counts as that
        of `group` if one of its members logged it."""
        for path in (self.directory / "logs").iterdir():
            with path.open("rb") as log:
                log.seek(self.logs_read[path])
                text = log.read().rpartition(b"\n")[0]
            self.logs_read[path] += len(text)
            for line in HALT.findall(text.decode(errors="replace")):
                node = path.name.split(".")[0]
                name = group["name"] if group and node in group["members"] else node.rstrip("abc")
                self.client.mark("halt", shard=name, line=f"{node}: {line}")

    async def command(self, *arguments):
        line = [self.binary, *arguments, "--cluster", self.directory / "cluster.toml"]
        return await asyncio.to_thread(
            subprocess.run, line, capture_output=True, text=True, timeout=PATIENCE_S
        )

    async def digest(self, node, group):
        """A secure store node takes the root token only from the commands."""
        if node.role == "coordinator" or not self.token:
            path = f"/v1/node/groups/{group}/digest"
            return await self.client.http(node.url, "GET", path, None, 20)
        result = await self.command("digest", "--name", node.name)
        rows = (line.split() for line in result.stdout.splitlines())
        answers = {row[0]: dict(zip(("applied_index", "digest"), row[1:])) for row in rows}
        return result.returncode, answers.get(group, {})

    async def note_digests(self, group):
        """Asks until the replicas have applied as much as each other, or patience runs out."""
        nodes, deadline = [self.nodes[m] for m in group["members"]], time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            replies = await asyncio.gather(*(self.digest(node, group["name"]) for node in nodes))
            if len({(status, answer.get("applied_index")) for status, answer in replies}) == 1:
                break
            await asyncio.sleep(0.3)
        self.client.mark("digests", group=group["name"], answers=[answer for _, answer in replies])

    def unharmed_urls(self):
        unharmed = [node for node in self.coordinators if not node.harmed]
        return [node.url for node in unharmed or self.coordinators]

    async def keep_versions_for(self, seconds):
        path = self.directory / "cluster.toml"
        await self.kill(self.all)
        path.write_text(re.sub(r"versions_s = \d+", f"versions_s = {seconds}", path.read_text()))
        await self.start(self.all)
        self.client.mark("retention", seconds=seconds)

    async def install_proxies(self):
        """Restarts each node with a cluster file in which the others' addresses are proxies.

        A node tells its peers the address that its own file gives it, and they dial that too. So
        that must be a dead one, or they would get round the proxies.
        """
        if len(self.all) > MOST_NODES_WITH_PROXIES:
            return
        text = (self.directory / "cluster.toml").read_text()
        peers = {node["name"]: node["peer"] for node in tomllib.loads(text)["node"]}
        self.links = Links({name: tuple(peer.split(":")) for name, peer in peers.items()})
        self.peer_ports = {int(peer.split(":")[1]) for peer in peers.values()}
        await self.kill(self.all)
        for node in self.all:
            own = text.replace(f'"{peers[node.name]}"', f'"{DEAD_ADDRESS}"')
            for other in peers.keys() - {node.name}:
                port = self.links.ports[node.name, other]
                own = own.replace(f'"{peers[other]}"', f'"127.0.0.1:{port}"')
            path = self.directory / f"cluster-{node.name}.toml"
            path.write_text(own)
            node.command[node.command.index("--cluster") + 1] = str(path)
            node.command += ["--listen-peer", peers[node.name]]
        await self.start(self.all)

    async def install_firewall(self):
        """Restarts each node under the group id by which the firewall knows it."""
        nodes = tomllib.loads((self.directory / "cluster.toml").read_text())["node"]
        await self.kill(self.all)
        self.links = Firewall({node["name"]: node["peer"].split(":")[1] for node in nodes})
        for node in self.all:
            node.group_id = self.links.group_ids[node.name]
        await self.start(self.all)

    async def heal_links(self):
        """Ends a cut, and complains if it stopped nothing, or if any node had got round it."""
        if isinstance(self.links, Firewall):
            if not await self.links.packets_stopped():
                self.client.mark("trouble", detail="the cut was none: it stopped no packet")
            return await self.links.cut([])
        running = [node for node in self.all if not node.killed]
        dialled = asyncio.to_thread(lambda: {n.name: n.ports_dialled() for n in running})
        for name, ports in (await dialled).items():
            if ports & self.peer_ports:
                self.client.mark("trouble", detail=f"the cut was none: {name} avoids the proxies")
        await self.links.cut([])

    async def kill(self, nodes):
        for node in nodes:
            if not node.killed and node.has_exited():
                self.client.mark("trouble", detail=f"{node.name} stopped by itself")
            node.killed = node.harmed = True
            node.send(signal.SIGKILL)
        while not all(node.has_exited() for node in nodes):
            await asyncio.sleep(0.005)

    async def start(self, nodes):
        """Returns once all of them answer `/healthz`."""
        await asyncio.to_thread(lambda: [node.start() for node in nodes])
        await self.await_all(nodes, "/healthz")
        for node in nodes:
            node.harmed = False

    async def await_all(self, nodes, path):
        deadline = time.monotonic() + PATIENCE_S

        async def await_one(node):
            while (await self.client.http(node.url, "GET", path))[0] != 200:
                if node.has_exited() or time.monotonic() > deadline:
                    raise Stuck(f"{node.name} does not answer {path}; exited: {node.has_exited()}")
                await asyncio.sleep(0.05)

        await asyncio.gather(*map(await_one, nodes))

    async def sound_groups(self):
        """Waits until every replica is sound and every group is led, and returns the groups."""
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            await self.await_all(self.all, "/readyz")
            url = self.coordinators[0].url
            status, answer = await self.client.http(url, "GET", "/v1/status", wait_s=3)
            if status == 200 and all(group["leader"] for group in answer["groups"]):
                return answer["groups"]
            await asyncio.sleep(0.1)
        raise Stuck("a group stays without a leader")
