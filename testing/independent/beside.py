"""`ledgerline bench` on the same cluster, for more load than these clients can make.

It uses keys of its own, through gRPC, and audits them itself. It must outlast the faults.
"""

import asyncio
import json

from cluster import Stuck


class Bench:
    def __init__(self, cluster, binary, arguments):
        self.client, self.report = cluster.client, cluster.directory / "bench.json"
        self.command = [binary, "bench", *arguments, "--json", self.report]
        self.command += ["--cluster", cluster.directory / "cluster.toml"]
        self.process = self.output = None

    async def start(self):
        """Returns once it has loaded its accounts."""
        self.process = await asyncio.create_subprocess_exec(
            *self.command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
        )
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
