"""What the scripts about restored majorities share: steady sales, and an operator who does as `status` says."""

import re
import shutil
import subprocess
import time

from cluster import BINARY, doc, in_background, kv, memory_mb, new_id, require
from disks import is_sound, wait_until
from old_disks import Coordinators


class Restored(Coordinators):
    def __init__(self):
        super().__init__(3)
        self.sold, self.is_selling = [], False

    def start_selling(self):
        def sell():
            while self.is_selling:
                key = new_id()
                ops = [kv("put", "block", key=key, value="ann"), doc("put", "block", key=key, body=1)]
                if self.commit(ops, timeout_ms=700).ok:
                    self.sold.append(key)
                time.sleep(0.01)

        self.is_selling = True
        self.seller = in_background(sell)
        require(wait_until(lambda: self.sold, 10), "nothing is sold")

    def stop_selling(self):
        self.is_selling = False
        self.seller.result()
        time.sleep(0.5)

    def copy(self, node, label):
        self.back_up(node)
        return (self.dir / f"backup-{node.name}").rename(self.dir / f"{label}-{node.name}")

    def boot_from(self, nodes, copies):
        self.cut_power(nodes)
        for node, copy in zip(nodes, copies):
            shutil.rmtree(node.data)
            copy.rename(node.data)
        self.restart(nodes)

    def use_up_terms(self, group):
        """Elections after the backup, in terms that the old disks are then likely to use again."""
        for _ in range(3):
            name = self.leader_of(group)
            leader = [node for node in self.nodes if node.name == name]
            self.kill(leader)
            time.sleep(1)
            self.restart(leader)
            require(wait_until(lambda: all(map(is_sound, leader)), 15), "the old leader did not rejoin")
            require(wait_until(lambda: self.operate("status").returncode == 0, 15), "the group did not recover")

    def leader_of(self, group):
        deadline = time.monotonic() + 10
        while not (name := self.groups().get(group, {}).get("leader")):
            require(time.monotonic() < deadline, f"{group} has no leader")
            time.sleep(0.05)
        return name

    def revive(self):
        """A node that discards its log ends, and relies on being started again."""
        self.restart([node for node in self.nodes if node.pid and not memory_mb(node.pid, "VmRSS")])

    def operate(self, *words):
        command = [BINARY, *words, "--cluster", self.dir / "cluster.toml"]
        return subprocess.run(command, capture_output=True, text=True, timeout=20)

    def follow_status(self):
        """Runs each command that `status` offers, and gives the verdict on where that ends."""
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline:
            time.sleep(2)
            self.revive()
            time.sleep(2)
            status = self.operate("status")
            if status.returncode == 0:
                break
            if offer := re.search(r"`ledgerline (vouch[^`]*)`", status.stdout):
                print(offer[1])
                self.operate(*offer[1].split())
        status = self.operate("status")
        print(status.stdout)
        if waits := [line for line in status.stdout.splitlines() if " waits: " in line]:
            return False, f"after every command that `status` offered, {waits[0]}"
        is_kept = self.must_read(kv("get", "block", key=self.sold[-1]))["value"] == "ann"
        return is_kept, f"every group serves, and the last sale is {'kept' if is_kept else 'lost'}"
