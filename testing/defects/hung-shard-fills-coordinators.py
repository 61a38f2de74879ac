#!/usr/bin/env python3
"""While a shard's disks hang, the coordinators must keep little more than that shard's own commits.

They kept each whole entry of the log that had one, with every other shard's bodies. Here each sale
has a seat of a few bytes and an order of 4 MB. It needs a C compiler.
"""

import subprocess
import time

from cluster import Cluster, doc, kv, memory_mb, require, run

SALES, MOST_GROWTH_MB = 300, 300
HANG = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
static void hang(void) { while (!access(FLAG, F_OK)) usleep(20000); }
int fdatasync(int file) { hang(); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file); }
ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t at) {
    hang();
    return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(file, bytes, length, at);
}
"""


def growth_over_sales(cluster: Cluster, count: int) -> int:
    """Of the coordinator that has grown most, in megabytes."""
    order = [doc("put", "ann", key=str(key), body="x" * 250_000) for key in range(16)]
    coordinators = cluster.replicas(None)
    before = [memory_mb(node.pid, "VmRSS") for node in coordinators]
    deadline = time.monotonic() + 120
    for seat in range(count):
        while not (reply := cluster.commit([kv("put", "block", key=str(seat), value="ann"), *order])).ok:
            require(time.monotonic() < deadline, f"a sale got {reply}")
            time.sleep(0.1)
    return max(memory_mb(node.pid, "VmRSS") - then for node, then in zip(coordinators, before))


def check() -> tuple[bool, str]:
    with Cluster() as cluster:
        seats, flag, library = cluster.replicas("seats"), cluster.dir / "hangs", cluster.dir / "hang.so"
        build = ["cc", "-shared", "-fPIC", f'-DFLAG="{flag}"', "-o", library, "-xc", "-", "-ldl"]
        subprocess.run(build, input=HANG, text=True, check=True)
        cluster.kill(seats)
        for node in seats:
            node.command = ["env", f"LD_PRELOAD={library}", *node.command]
        cluster.restart(seats)
        usual = growth_over_sales(cluster, 40)
        flag.touch()
        grown = growth_over_sales(cluster, SALES)
        return grown <= MOST_GROWTH_MB, f"a coordinator grew by {grown} MB during the hang, and by {usual} MB before it"


run(check, limit_s=150)
