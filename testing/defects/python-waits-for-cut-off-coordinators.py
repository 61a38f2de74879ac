#!/usr/bin/env python3
"""While a minority of coordinators are cut off from the cluster, Python's reads take up to their whole timeout, and its feed ends.

Must hold: "If a coordinator fails it goes on through another" (sdk/README.md), and calls that need no absent group are served (docs/guarantees.md).
The other four clients answer such a read at once.

What happens: a coordinator that is cut off holds the request, and its `/healthz` is well. So `Cluster._exchange` takes it for slow, sends the read
nowhere else, and doubles its patience for the next in the list. Four neighbours cost 1, 2, 4 and 8 s, and the five that are well are never asked.

Control: the same clients' calls while one coordinator is cut off. No read needs a store, so only the catalog and the decision groups matter.
"""

import time

import python_client
from cluster import in_background, require, run
from recovery_partitions import Divided, enter_a_network_of_its_own

CLIENTS = 45  # each begins with a coordinator that it draws
LONGEST_S = 6  # a second for each of the four, and two to spare


def check():
    ledgerline = python_client.load()

    def seconds_for(call, client):
        began = time.monotonic()
        try:
            call(client)
        except ledgerline.Unavailable:
            return None
        return round(time.monotonic() - began, 1)

    def calls_without(*hosts):
        clients = [ledgerline.Client([f"http://{fleet.api[name]}" for name in fleet.coordinators]) for _ in range(2 * CLIENTS)]
        fleet.cut_off(*hosts)
        time.sleep(6)
        calls = [lambda it: it.read_all(), lambda it: next(it.changes("now"))] * CLIENTS
        jobs = [in_background(lambda call=call, client=client: seconds_for(call, client)) for call, client in zip(calls, clients)]
        times = [job.result() for job in jobs]
        late = [it for it in times if it is None or it > LONGEST_S]
        return late, f"{times[1::2].count(None)} feeds ended and {times[::2].count(None)} reads failed, of {CLIENTS} each, and the slowest answer took {max(filter(None, times))} s"

    with Divided(9, "--decision-groups", "2", "--spares", "0", replace_after_s=600) as fleet:
        late, seen = calls_without(9)
        require(not late, f"in the control {seen}")
        late, seen = calls_without(6, 7, 8, 9)
    return not late, seen


enter_a_network_of_its_own()
run(check, limit_s=150)
