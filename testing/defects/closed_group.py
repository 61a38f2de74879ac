"""A cluster in which one decision group can stop, with transactions in doubt, while the catalog and another group serve."""

import http.client
import json
import re
import signal
import time
import tomllib

from cluster import encode, in_background, new_id, require
from operated import Site, eventually

CATALOG, DECIDERS = ([f"coordinator-{it}" for it in numbers] for numbers in ((0, 1, 2), (3, 4, 5)))


class Scene(Site):
    """`decision-0` has three coordinators to itself, and `decision-1` shares the catalog's."""

    def __init__(self, *stores, spares=0):
        super().__init__("--insecure", f"--spares={spares}", "--decision-groups=2", "--coordinator-replicas=3", stores=stores)
        self.init += ["--coordinator-hosts", ",".join(self.host(it) for it in range(4, 10))]

    def form(self):
        path = self.desk / "cluster.toml"
        text = re.sub(r"(?m)^catalog = \[[^]]*\]", f"catalog = {json.dumps(CATALOG)}", path.read_text())
        text = re.sub(r"(?m)^decision_groups = \[(\s*\[[^]]*\],?)*\s*\]", f"decision_groups = {json.dumps([DECIDERS, CATALOG])}", text)
        path.write_text(text)
        file = tomllib.loads(text)
        self.apis = {it["name"]: it["api"] for it in file["node"] + file.get("spare", [])}
        super().form()
        require(eventually(lambda: self.command("status").returncode == 0), "the cluster does not serve")

    def call(self, path, body=None, name=CATALOG[0], limit_s=8):
        connection = http.client.HTTPConnection(self.apis[name], timeout=limit_s)
        try:
            connection.request("GET" if body is None else "POST", path, None if body is None else encode(body))
            return json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException, ValueError):
            return {}
        finally:
            connection.close()

    def commit(self, *ops, **fields):
        """Returns "committed", or the reason. The server makes the id, and so avoids a group that is down."""
        answer = self.call("/v1/transactions", {"ops": ops, **fields})
        return answer.get("reason") or answer.get("outcome") or answer.get("detail")

    def signal(self, names, number):
        for name in names:
            self.children[name].send_signal(number)

    def replica(self, name):
        return (self.call("/v1/node", name=name, limit_s=1).get("replicas") or [{}])[0]

    def leader(self, names):
        find = lambda: next((name for name in names if self.replica(name).get("serving")), None)
        require(eventually(find), f"none of {names} serves")
        return find()

    def ids_of_the_deciders(self):
        """Those that cannot be looked up while they are paused."""
        self.signal(DECIDERS, signal.SIGSTOP)
        asked = {it: in_background(lambda it=it: self.call(f"/v1/transactions/{it}", limit_s=1)) for it in [new_id() for _ in range(30)]}
        ids = [it for it, answer in asked.items() if not answer.result()]
        self.signal(DECIDERS, signal.SIGCONT)
        require(3 <= len(ids) < 30, "the ids could not be told apart")
        time.sleep(4)
        return ids

    def stop_the_deciders(self, shard, in_doubt):
        """Kills them once `shard` has voted for the transaction, and waits until it has parked their group."""
        id = self.ids_of_the_deciders()[0]
        voter, decider = self.leader([shard + it for it in "abc"]), self.leader(DECIDERS)
        self.signal([it for it in DECIDERS if it != decider], signal.SIGSTOP)
        in_background(lambda: self.call("/v1/transactions", {"id": id, **in_doubt}))
        require(eventually(lambda: id in json.dumps(self.call("/v1/node/locks", name=voter)), 2), "the shard did not vote")
        self.stop(*DECIDERS)
        require(eventually(lambda: re.search(r'"parked": \[\d', json.dumps(self.replica(voter))), 10), "the group was not parked")
        time.sleep(1)
