"""A cluster of real processes in one directory, which can be packed up and run elsewhere."""

import base64
import hmac
import random
import re
import signal
import socket
import ssl
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from pathlib import Path
from typing import Any, TypeVar

import httpx
import tomllib

Json = dict[str, Any]
T = TypeVar("T")

# Only a hang takes this long.
PATIENCE_S = 60
# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which Python has no name.
NO_CHECK_TIME = 0x200000
# Not the `faketime` command, which fails if a killed process with its id has left a semaphore.
FALSE_WALL_CLOCK = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
STORES = ["seats:kv:2", "payments:ledger:1", "orders:documents:1"]


class Cluster:
    """`directory` has `cluster.toml`, `keys/` if it is secured, and `data/NODE/GROUP/`."""

    def __init__(self, binary: Path, directory: Path, unix_s: float | None = None) -> None:
        """With `unix_s`, the nodes' wall clocks run on from that date, which takes `faketime`."""
        self.binary, self.directory = binary, directory
        self.file = directory / "cluster.toml"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.urls: dict[str, str] = {}
        # The nodes that should have no replica.
        self.idle: set[str] = set()
        self.http = httpx.Client()
        self.env = {"LEDGERLINE_RUNTIME_DIR": str(directory / "runtime")}
        self.clock_offset_s = 0 if unix_s is None else round(unix_s - time.time())
        if unix_s is not None:
            self.env |= FALSE_WALL_CLOCK | {"FAKETIME": f"{self.clock_offset_s:+}"}

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(self.processes)
        self.http.close()

    def now_s(self) -> float:
        return time.time() + self.clock_offset_s

    def init(self, coordinators: int, spares: int, is_secured: bool) -> None:
        hosts = ",".join(f"127.0.0.{number + 1}" for number in range(coordinators))
        self.command(
            "init",
            f"--hosts={hosts}",
            f"--coordinators={coordinators}",
            f"--coordinator-replicas={coordinators}",
            f"--spares={spares}",
            "--decision-groups=2",
            *(f"--store={store}" for store in STORES),
            *([] if is_secured else ["--insecure"]),
        )
        self.take_addresses()

    def take_addresses(self) -> None:
        """Moves every node to free ports, on a loopback address that other programs do not use."""
        host = "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))
        with ExitStack() as held:

            def free_address(field: re.Match[str]) -> str:
                port = held.enter_context(socket.create_server((host, 0))).getsockname()[1]
                return f'{field[1]} = "{host}:{port}"'

            text = re.sub(r'(?m)^(peer|api) = ".*"', free_address, self.file.read_text())
        self.file.write_text(text)

        keys, scheme, headers = self.directory / "keys", "http", {}
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if keys.exists():
            scheme = "https"
            headers = bearer((keys / "root.token").read_text().strip())
            tls.load_verify_locations(cadata=tomllib.loads(text)["security"]["authority"])
            # The certificates are for the hosts and the date at which the cluster was made.
            tls.check_hostname = False
            tls.verify_flags |= NO_CHECK_TIME
        self.http = httpx.Client(verify=tls, headers=headers, timeout=PATIENCE_S, trust_env=False)
        nodes = re.findall(r'(?s)\[\[(?:node|spare)]]\nname = "(.*?)".*?\napi = "(.*?)"', text)
        self.urls = {name: f"{scheme}://{address}" for name, address in nodes}

    def command(self, *arguments: str) -> None:
        env = self.env | {"LEDGERLINE_CLUSTER": str(self.file)}
        subprocess.check_output([self.binary, *arguments], cwd=self.directory, env=env)

    def start(self, nodes: Iterable[str]) -> None:
        for node in nodes:
            arguments = ["--cluster", "cluster.toml", "--name", node, "--data-dir", f"data/{node}"]
            with self.log(node).open("ab") as log:
                self.processes[node] = subprocess.Popen(
                    [self.binary, "node", *arguments, "--exit-with-stdin"],
                    cwd=self.directory,
                    env=self.env,
                    stdin=subprocess.PIPE,
                    stderr=log,
                )

    def send_signal(self, nodes: Iterable[str], number: signal.Signals) -> None:
        for node in nodes:
            self.processes[node].send_signal(number)

    def kill(self, nodes: Iterable[str], number: signal.Signals = signal.SIGKILL) -> None:
        nodes = list(nodes)
        self.send_signal(nodes, number)
        for node in nodes:
            self.processes[node].wait()
            self.processes.pop(node).communicate()

    def log(self, node: str) -> Path:
        return self.directory / f"{node}.log"

    def path(self, replica: str) -> Path:
        """A replica is named `NODE/GROUP`."""
        return self.directory / "data" / replica

    def call(
        self, method: str, path: str, body: Json | None = None, token: str | None = None
    ) -> httpx.Response | None:
        """One try, at the first coordinator. `None` stands for no verdict."""
        url = self.urls["coordinator-0"] + path
        try:
            response = self.http.request(method, url, json=body, headers=bearer(token))
        except httpx.TransportError:
            return None
        return None if response.status_code in (429, 503, 504) else response

    def ask_node(self, node: str, path: str) -> Json:
        """A store node is never shown the root token, but only a pass that is derived from it."""
        token = None
        if (root := self.http.headers.get("Authorization")) and not node.startswith("coordinator"):
            secret = base64.urlsafe_b64decode(root.removeprefix("Bearer llt_") + "=")
            derived = hmac.digest(secret, node.encode(), "sha256")
            token = "llt_" + base64.urlsafe_b64encode(derived).decode().rstrip("=")
        response = self.http.get(self.urls[node] + path, headers=bearer(token))
        return dict(response.raise_for_status().json())

    def insist(
        self, method: str, path: str, body: Json | None = None, token: str | None = None
    ) -> httpx.Response:
        return self.wait_for(f"an answer to {path}", lambda: self.call(method, path, body, token))

    def replicas(self) -> dict[str, Json]:
        """What each replica that answers says of itself."""
        status = self.insist("GET", "/v1/status").raise_for_status().json()
        names = {group["id"]: group["name"] for group in status["groups"]}
        return {
            f"{node['name']}/{names.get(replica['group'], 'retired')}": replica
            for node in status["nodes"]
            if node["status"]
            for replica in node["status"]["replicas"]
        }

    def wait_until_sound(self) -> dict[str, Json]:
        """Until every group serves, and every replica of the running nodes is sound."""

        def look() -> dict[str, Json] | None:
            replicas = self.replicas()
            nodes, groups = ({name.split("/")[part] for name in replicas} for part in (0, 1))
            served = {name.split("/")[1] for name, it in replicas.items() if it["serving"]}
            are_sound = all(it["standing"] == "sound" for it in replicas.values())
            is_ready = are_sound and nodes == set(self.processes) - self.idle and served == groups
            return replicas if is_ready else None

        try:
            return self.wait_for("every replica to be sound", look)
        except AssertionError:
            subprocess.run([self.binary, "status", "--cluster", self.file], env=self.env)
            raise

    def wait_for(self, what: str, look: Callable[[], T | None], pause_s: float = 0.05) -> T:
        deadline = time.monotonic() + PATIENCE_S
        while not (found := look()):
            for node, process in self.processes.items():
                assert process.poll() is None, f"{node} exited: {self.log(node).read_text()[-600:]}"
            assert time.monotonic() < deadline, f"waited in vain for {what}"
            time.sleep(pause_s)
        return found


def bearer(token: str | None) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"} if token else {}
