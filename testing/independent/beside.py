"""Programs that load the same cluster, on keys of their own, and judge their own records."""

import asyncio
import json
import os
import sys
from pathlib import Path

from cluster import Stuck


class Bench:
    """`ledgerline bench`, for more load than these clients can make. It must outlast the faults."""

    def __init__(self, cluster, binary, arguments):
        self.client, self.report = cluster.client, cluster.directory / "bench.json"
        self.command = [binary, "bench", *arguments, "--json", self.report]
        self.command += ["--cluster", cluster.directory / "cluster.toml"]
        self.process = self.output = None
        self.companions = cluster.companions

    async def start(self):
        """Returns once it has loaded its accounts."""
        self.process = await asyncio.create_subprocess_exec(
            *self.command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
        )
        self.companions.append(os.pidfd_open(self.process.pid))
        async for line in self.process.stdout:
            if line.startswith(b"running"):
                self.output = asyncio.create_task(self.process.stdout.read())
                return
        raise Stuck("the benchmark ended before it ran")

    async def finish(self):
        output, code = (await self.output).decode(), await self.process.wait()
        phase = json.loads(self.report.read_text())["phases"][-1] if self.report.exists() else {}
        numbers = {name: phase.get(name) for name in ("bought_per_s", "gave_up")}
        self.client.mark("bench", code=code, output=output[-3000:], **numbers)


class Limits:
    """The clients of `limits.py`."""

    def __init__(self, cluster, seed):
        self.client, self.companions, self.process = cluster.client, cluster.companions, None
        program = Path(__file__).with_name("limits.py")
        self.command = [sys.executable, program, cluster.directory, str(seed)]

    async def start(self):
        self.process = await asyncio.create_subprocess_exec(
            *self.command, stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE
        )
        self.companions.append(os.pidfd_open(self.process.pid))
        if not await self.process.stdout.readline():
            raise Stuck("the clients at the limits ended before they ran")

    async def finish(self):
        self.process.stdin.close()
        output = await self.process.stdout.read()
        if await self.process.wait():
            raise Stuck("the clients at the limits failed")
        self.client.mark("limits", **json.loads(output))
