"""A secure cluster on loopback hosts, whose coordinators' wall clocks can be set while they run. It needs libfaketime."""

import glob
import http.client
import json
import socket
import ssl
import time
import tomllib
from datetime import datetime

from cluster import Reply, encode, kv, ledger, new_id, require, transfer
from operated import Site, eventually

HOUR_S = 3_600


class Clocked(Site):
    def __init__(self, *options, hosts=3):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            super().__init__(*options, "--base-port", probe.getsockname()[1])
        self.init[2] = ",".join(self.host(number + 1) for number in range(hosts))

    def file(self):
        return tomllib.loads((self.desk / "cluster.toml").read_text())

    def coordinators(self):
        return [name for name in self.listed() if name.startswith("coordinator")]

    def set_clock(self, name, offset_s):
        (self.dir / "clock").write_text(f"{offset_s:+d}")
        (self.dir / "clock").rename(self.dir / f"{name}.clock")

    def spawn(self, name, *words, **options):
        plain = self.environment
        if name.startswith("coordinator"):
            library = glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")
            require(library, "libfaketime is not installed")
            if not (self.dir / f"{name}.clock").exists():
                self.set_clock(name, 0)
            fake = {"TIMESTAMP_FILE": str(self.dir / f"{name}.clock"), "NO_CACHE": "1", "DONT_FAKE_MONOTONIC": "1", "FORCE_MONOTONIC_FIX": "0"}
            self.environment = plain | {"LD_PRELOAD": library[0]} | {f"FAKETIME_{key}": value for key, value in fake.items()}
        super().spawn(name, *words, **options)
        self.environment = plain

    def call(self, method, path, body=None, node="coordinator-2"):
        entries = (entry for value in self.file().values() if isinstance(value, list) for entry in value if isinstance(entry, dict))
        address = next(entry["api"] for entry in entries if entry["name"] == node)
        connection = http.client.HTTPSConnection(address, timeout=10, context=ssl.create_default_context(cafile=self.desk / "keys/ca.crt"))
        try:
            connection.request(method, path, body and encode(body), {"Authorization": f"Bearer {(self.desk / 'keys/root.token').read_text().strip()}"})
            response = connection.getresponse()
            return Reply(response.status, json.loads(response.read()))
        except (OSError, http.client.HTTPException, ValueError):
            return Reply(0, {})
        finally:
            connection.close()

    def answer(self, method, path, body=None):
        """The first answer that is not one to try again after."""
        replies = []
        require(eventually(lambda: replies.append(self.call(method, path, body)) or 0 < replies[-1].status < 500), f"{path} got {replies[-1]}")
        return replies[-1]

    def commit(self, *ops):
        while (reply := self.answer("POST", "/v1/transactions", {"id": new_id(), "ops": ops})).reason in ("busy", "unavailable"):
            pass
        return reply

    def read(self, read):
        return self.answer("POST", "/v1/reads", {"reads": [read]}).body["results"][0]

    def harm_of(self, spell):
        """Holds a cart and a pin for an hour, and runs `spell`, which leaves every clock right. Lists what is wrong afterwards."""
        self.form()
        require(self.serves(), "the cluster does not serve")
        cart = {"store": "seats", "partition": "gala", "key": "cart"}
        lapse = {"op": "timer.set", **cart, "after_ms": 1000 * HOUR_S, "ops": [kv("delete", "gala", key="1")]}
        held = self.commit(ledger("open", "ann", overdraft=True), ledger("open", "gala"), kv("put", "gala", key="1", value="ann"), lapse)
        require(held.ok, f"holding the seat got {held}")
        pin = lambda: self.answer("PUT", "/v1/pins/report", {"ttl_s": HOUR_S}).body["snapshot"]
        pinned = pin()
        spell()
        time.sleep(4)
        require(self.commit(transfer("ann", "gala", 45)).ok, "a payment failed")
        date = self.read(ledger("entries", "gala"))["items"][0]["time"]
        ahead_s = datetime.fromisoformat(date).timestamp() - time.time() if date else 0
        harm = [f"a payment is dated {ahead_s / HOUR_S:.1f} h ahead"] * (ahead_s > 60) + ["a payment has no date"] * (not date)
        harm += ["a cart of an hour has lapsed"] * (self.read(kv("get", "gala", key="1"))["value"] is None)
        return harm + ["renewing a pin of an hour gives another snapshot"] * (pin() != pinned)
