"""Starts a client's driver, and speaks the protocol that README.md describes."""

import itertools
import json
import os
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from harness import BINARY, PATIENCE, ROOT, Cluster

Message = dict[str, Any]

BUILD_TOOLS = {"go": "go", "typescript": "npm", "java": "mvn"}
JAVA = ROOT / "sdk/java/target"
COMMANDS: dict[str, list[str | Path]] = {
    "rust": [os.environ.get("LEDGERLINE_RUST_DRIVER", BINARY.with_name("rust-driver"))],
    "python": [sys.executable, ROOT / "sdk/conformance/python_driver.py"],
    "go": [ROOT / "target/sdk/go-driver"],
    "typescript": [
        "node",
        "--throw-deprecation",
        ROOT / "sdk/typescript/dist/conformance/driver.js",
    ],
    "java": [
        "java",
        "-cp",
        f"{JAVA}/classes:{JAVA}/test-classes:{JAVA}/dependency/*",
        "conformance.Driver",
    ],
}
# These are only for the benchmark.
PLAIN: dict[str, list[str | Path]] = {
    way: [sys.executable, ROOT / "sdk/conformance/plain_driver.py", way]
    for way in ("http", "grpc", "command")
}


class Driver:
    """Calls run side by side. If the driver exits, each is answered with the outcome `exited`."""

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        assert process.stdin and process.stdout
        self.pid, self._input, self._output = process.pid, process.stdin, process.stdout
        self._numbers, self._has_exited, self._lock = itertools.count(), False, threading.Lock()
        self._pending: dict[int, Future[Message]] = {}
        threading.Thread(target=self._collect, daemon=True).start()

    def start(self, call: str, **fields: Any) -> Future[Message]:
        request = {"n": next(self._numbers), "call": call, "timeout_ms": 1000 * PATIENCE, **fields}
        answer: Future[Message] = Future()
        with self._lock:
            self._pending[request["n"]] = answer
            if self._has_exited:
                answer.set_result({"outcome": "exited"})
        with suppress(BrokenPipeError):
            print(json.dumps(request), file=self._input, flush=True)
        return answer

    def call(self, call: str, **fields: Any) -> Message:
        return finish(self.start(call, **fields))

    def commit(self, *ops: Message, **fields: Any) -> Message:
        return self.call("commit", ops=ops, **fields)

    def read(self, *reads: Message, **fields: Any) -> Any:
        answer = self.call("read", reads=reads, **fields)
        assert "results" in answer, answer
        return answer["results"]

    def new_id(self) -> str:
        return str(self.call("new_id")["id"])

    def close(self) -> None:
        with suppress(BrokenPipeError):
            self._input.close()

    def _collect(self) -> None:
        for answer in map(json.loads, self._output):
            self._pending.pop(answer.pop("n")).set_result(answer)
        with self._lock:
            self._has_exited = True
            for pending in self._pending.values():
                pending.set_result({"outcome": "exited"})


def finish(answer: Future[Message]) -> Message:
    return answer.result(2 * PATIENCE)


@contextmanager
def driving(
    language: str,
    cluster: Cluster,
    urls: Sequence[str] = (),
    prefix: Sequence[str | Path] = (),
    **variables: str,
) -> Iterator[Driver]:
    """`urls` stand in for the coordinators' own. `prefix` is a command that runs the driver's.

    `variables` are named without `LEDGERLINE_`.
    """
    urls = urls or cluster.urls
    layout = (cluster.directory / "cluster.toml").read_text()
    for real, given in zip(cluster.urls, urls, strict=True):
        layout = layout.replace(f'"{real.split("//")[1]}"', f'"{given.split("//")[1]}"')
    with tempfile.NamedTemporaryFile("w") as file:
        print(layout, file=file, flush=True)
        variables = {"URLS": ",".join(urls), "URL": urls[0], "CLUSTER": file.name} | variables
        env = cluster.env | {f"LEDGERLINE_{name}": value for name, value in variables.items()}
        command, pipe = [*prefix, *(COMMANDS | PLAIN)[language]], subprocess.PIPE
        process = subprocess.Popen(command, stdin=pipe, stdout=pipe, encoding="utf-8", env=env)
        try:
            yield (driver := Driver(process))
            # A client that has been closed must let its process end.
            driver.close()
            process.wait(PATIENCE)
        finally:
            process.kill()
            process.wait()
