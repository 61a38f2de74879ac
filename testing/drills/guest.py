"""A QEMU machine that runs nodes under systemd, with the project's own unit.

Its files are all in memory, so a snapshot of its memory takes its disk back too. It needs no KVM.
"""

import json
import lzma
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

UNIT = Path(__file__).parents[2] / "docs/ledgerline@.service"
SYSTEMD = Path("/lib/systemd")
# QEMU's name, within the guest, for the loopback address of its host.
HOST = "10.0.2.2"
PATIENCE_S = 120

INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /run /tmp /var/tmp /var/lib/ledgerline /sbin
ln -s /bin/busybox /sbin/modprobe
depmod
mount -t tmpfs -o size=4g data /var/lib/ledgerline
chown -R ledgerline /etc/ledgerline
modprobe e1000
ip address add 10.0.2.15/24 dev eth0
ip link set eth0 up
exec /lib/systemd/systemd
"""

# Reports the user and the capabilities of each node, and of each of its threads.
REPORT = """#!/bin/sh
while sleep 1; do
    for pid in $(pidof ledgerline); do
        echo PRIVILEGES $(cat /proc/$pid/task/*/status | grep -E '^(Uid|Cap[IPEA])' | sort -u) END
    done
done
"""


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited in vain for {what}")
        time.sleep(0.1)


def build_image(work: Path, kernel: Path, binary: Path, cluster: Path, names: list[str]) -> None:
    """Leaves `vmlinuz` and `initrd` in `work`. `kernel` is a Debian package."""
    root, unpacked = work / "root", work / "kernel"

    def put(name: str | Path, content: str | bytes, mode: int = 0o644) -> None:
        path = root / str(name).lstrip("/")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        path.chmod(mode)

    def install(program: Path, name: str | Path) -> None:
        put(name, program.read_bytes(), 0o755)
        libraries = subprocess.run(["ldd", program], capture_output=True, text=True).stdout
        for library in re.findall(r"(/\S+) \(0x", libraries):
            put(library, Path(library).read_bytes(), 0o755)

    subprocess.run(["dpkg-deb", "-x", kernel, unpacked], check=True)
    next(unpacked.glob("boot/vmlinuz*")).rename(work / "vmlinuz")
    for module in [*unpacked.rglob("qemu_fw_cfg.ko*"), *unpacked.rglob("e1000.ko*")]:
        code, version = module.read_bytes(), module.parts[module.parts.index("modules") + 1]
        name = f"lib/modules/{version}/{module.name.removesuffix('.xz')}"
        put(name, lzma.decompress(code) if module.suffix == ".xz" else code)
    shutil.rmtree(unpacked)

    subprocess.run(["strip", "-o", work / "stripped", binary], check=True)
    install(work / "stripped", "usr/local/bin/ledgerline")
    for program in [Path("/bin/busybox"), SYSTEMD / "systemd", *SYSTEMD.glob("systemd-executor")]:
        install(program, program)
    put("init", INIT, 0o755)
    put("report", REPORT, 0o755)
    put("etc/os-release", "NAME=drill\n")
    put("etc/machine-id", "1" * 32 + "\n")
    put("etc/passwd", "root:x:0:0::/:/bin/sh\nledgerline:x:900:900::/:/bin/false\n")
    put("etc/group", "root:x:0:\nledgerline:x:900:\n")

    units, nodes = Path("etc/systemd/system"), [f"ledgerline@{it}.service" for it in names]
    for unit in (UNIT, SYSTEMD / "system/modprobe@.service"):
        put(units / unit.name, unit.read_text())
    put(units / "sysinit.target", "[Unit]\n")
    put(units / "report.service", "[Service]\nExecStart=/report\n")
    put(units / "default.target", f"[Unit]\nWants=report.service {' '.join(nodes)}\n")
    addresses = (cluster / "cluster.toml").read_text().replace("127.0.0.1", HOST)
    put("etc/ledgerline/cluster.toml", addresses)
    for name in names:
        for key in (cluster / "keys").glob(f"{name}.*"):
            put(f"etc/ledgerline/keys/{key.name}", key.read_bytes(), 0o600)
    pack = "find . | cpio --quiet -o -H newc -R 0:0 > ../initrd"
    subprocess.run(pack, shell=True, cwd=root, check=True)


class Guest:
    """One QEMU process at a time. `ports` on the host's loopback lead to the same in the guest."""

    def __init__(self, work: Path, ports: Sequence[int]) -> None:
        self.work = work
        self.forwards = "".join(f",hostfwd=tcp:127.0.0.1:{it}-:{it}" for it in ports)
        self.process = self._start("auto")
        self._ask("qmp_capabilities")

    def console(self) -> str:
        """What the guest has printed since it was started or last resumed."""
        return (self.work / "console").read_text(errors="replace")

    def generation_id(self) -> str:
        return str(self._ask("query-vm-generation-id")["guid"])

    def save(self) -> None:
        """Takes a snapshot, and leaves the machine paused."""
        self._ask("stop")
        self._ask("migrate-set-parameters", **{"max-bandwidth": 1 << 34})
        self._ask("migrate", uri="exec:cat > snapshot")
        until("the snapshot", lambda: self._ask("query-status")["status"] == "postmigrate")

    def go_on(self) -> None:
        self._ask("cont")

    def resume(self, generation_id: str = "auto") -> None:
        """Goes back to the snapshot, by default under a new id."""
        self.close()
        self.process = self._start(generation_id, "-incoming", "exec:cat snapshot")
        self._ask("qmp_capabilities")
        until("the resumption", lambda: self._ask("query-status")["status"] != "inmigrate")
        self.go_on()

    def close(self) -> None:
        self.process.kill()
        self.process.communicate()

    def _start(self, generation_id: str, *more: str) -> subprocess.Popen[str]:
        options = (
            "-accel tcg -machine q35 -cpu max -smp 2 -m 2048 -display none -qmp stdio -no-reboot "
            "-kernel vmlinuz -initrd initrd -serial file:console "
            f"-device vmgenid,guid={generation_id} -nic user,model=e1000,ipv6=off{self.forwards}"
        )
        boot = (
            "console=ttyS0 quiet panic=-1 systemd.log_target=console "
            "systemd.default_standard_output=tty"
        )
        command = ["qemu-system-x86_64", *options.split(), "-append", boot, *more]
        pipe = subprocess.PIPE
        return subprocess.Popen(command, cwd=self.work, stdin=pipe, stdout=pipe, text=True)

    def _ask(self, command: str, **arguments: object) -> Any:
        request = json.dumps({"execute": command, "arguments": arguments})
        print(request, file=self.process.stdin, flush=True)
        for answer in map(json.loads, self.process.stdout or ()):
            if "error" in answer:
                raise RuntimeError(f"QEMU refused {command}: {answer}")
            if "return" in answer:
                return answer["return"]
        raise RuntimeError("QEMU has ended")
