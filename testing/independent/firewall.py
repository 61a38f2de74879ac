"""Cuts links with nftables, for shapes that have too many of them for proxies. It needs root.

Everything runs in a network namespace of its own, so no rule touches anyone else or outlives the
run. Each node runs under a group id of its own, which marks the connections that it dials. So a
packet's two ends are known from that mark and from the port that was dialled.
"""

import asyncio
import ctypes
import os
import re
import subprocess
from pathlib import Path

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 40_000


def enter_own_network():
    """Call it before starting any thread or process."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def nft(script):
    command = ["nft", "-t", "-f", "-"]
    return subprocess.run(command, input=script, text=True, check=True, stdout=-1).stdout


def braces(items):
    return "{ " + ", ".join(map(str, items)) + " }"


class Firewall:
    """`ports` maps the nodes' names to the ports that their peers dial."""

    def __init__(self, ports):
        self.ports = ports
        self.group_ids = {name: FIRST_GROUP_ID + n for n, name in enumerate(ports)}
        peers = braces(ports.values())
        marks = braces(f"{gid} : {gid}" for gid in self.group_ids.values())
        nft(f"""table ip marks {{
            chain clients {{ type filter hook output priority raw
                tcp dport != {peers} tcp sport != {peers} notrack
            }}
            chain diallers {{ type filter hook output priority filter
                tcp dport {peers} ct mark set meta skgid map {marks}
            }}
        }}""")
        # Otherwise a packet beyond the window has no mark, and would pass through a cut.
        Path("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal").write_text("1")

    def rules(self, directions, match):
        """One for what diallers send, and one for what they are sent."""
        for port, pairs in ("dport", directions), ("sport", [(b, a) for a, b in directions]):
            if pairs:
                ends = braces(f"{self.group_ids[a]} . {self.ports[b]}" for a, b in pairs)
                yield f"ct mark . tcp {port} {ends} {match}"

    async def cut(self, directions, reset=False):
        """Replaces the set of cut (from, to) pairs. A link that is cut both ways loses every
        packet, or is reset. One that is cut one way loses only data, since TCP needs its
        acknowledgments for the other way."""
        directions = {(a, b) for a, b in directions if a != b}
        both = {(a, b) for a, b in directions if (b, a) in directions}
        resetting = "tcp flags & rst == 0 counter reject with tcp reset"
        rules = [*self.rules(both, resetting if reset else "counter drop")]
        rules += self.rules(directions - both, "tcp flags & psh == psh counter drop")
        chain = "\n".join(["chain cut { type filter hook input priority filter", *rules, "}"])
        await asyncio.to_thread(
            nft, f"table ip cut\ndelete table ip cut\ntable ip cut {{\n{chain}\n}}"
        )

    async def packets_stopped(self):
        listing = await asyncio.to_thread(nft, "list table ip cut")
        return sum(map(int, re.findall(r"packets (\d+)", listing)))

    def close(self):
        """The rules go with the namespace."""
