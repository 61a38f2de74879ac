#!/usr/bin/env python3
"""A new cluster must form, even if a TLS client that is no node has called a peer port.

The client, like `curl` in a check of the firewall, does not know the cluster's authority, and shows no certificate.
In the control it only opens a TCP connection."""

import contextlib
import socket
import ssl
import sys
import time
import tomllib

sys.dont_write_bytecode = True
from cluster import require, run, tally
from operated import SMALL, Site


def story(speaks_tls):
    with Site(*SMALL) as site:
        site.start_new()
        time.sleep(3)
        file = tomllib.loads((site.desk / "cluster.toml").read_text())
        tables = (entry for value in file.values() if isinstance(value, list) for entry in value)
        host, port = next(entry["peer"] for entry in tables if isinstance(entry, dict) and "peer" in entry).split(":")
        with socket.create_connection((host, int(port)), 5) as connection, contextlib.suppress(ssl.SSLError):
            if speaks_tls:
                ssl.create_default_context().wrap_socket(connection, server_hostname=host)
        time.sleep(0.3)
        result = site.command("bootstrap", "--if-new")
        return result.returncode == 0, (result.stdout + result.stderr).strip()


def check():
    right, seen = story(speaks_tls=False)
    require(right, f"control: {seen}")
    print(f"control, after a TCP probe: {seen}")
    return tally("a new cluster was refused", [("after a TLS probe", *story(speaks_tls=True))])


run(check, limit_s=120)
