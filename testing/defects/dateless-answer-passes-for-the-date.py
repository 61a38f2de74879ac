#!/usr/bin/env python3
"""One coordinator that does not know the date has the Rust client and `ledgerline id` date ids by a fast clock, while two others know it.

Must hold: `ledgerline id` and the clients "date none ahead of the cluster" (docs/api.md).

What happens: a coordinator that has restarted and reaches no peer answers `leaders` with no date. `Clock::hear` stores a lead of 0 for that,
so `check_clock` succeeds and asks nobody else. On a machine that takes local time for UTC, a cart of one second then keeps its seat for two hours.
Such an id could also commit again after a restore. The other clients' clocks have the same rule.

Control: the same command on the same clock, before the coordinator is cut off. It needs libfaketime.
"""

import glob
import subprocess
import time
import uuid

from cluster import BINARY, kv, require, run
from recovery_partitions import Divided, enter_a_network_of_its_own

IDS, LEAD_S = 30, 7_200


def check():
    libraries = glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")
    require(libraries, "libfaketime is not installed")
    fast = {"LD_PRELOAD": libraries[0], "FAKETIME": f"+{LEAD_S}", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}

    def ids_ahead():
        ids = [subprocess.check_output([BINARY, "id"], cwd=fleet.desk, env=fleet.environment | fast, text=True).strip() for _ in range(IDS)]
        return [it for it in ids if (uuid.UUID(it).int >> 80) / 1000 > time.time() + 60]

    with Divided(3, "--decision-groups", "1", "--spares", "0", replace_after_s=600) as fleet:
        require(not ids_ahead(), "the control's ids are ahead")
        ahead = []
        for host in fleet.hosts:
            fleet.cut_off(host)
            fleet.stop(*fleet.coordinators_on(host))
            fleet.start(*fleet.coordinators_on(host))
            time.sleep(4)
            ahead += ids_ahead()
            fleet.cut_off()
            time.sleep(4)
        if not ahead:
            return True, "no id was ahead"
        lapse = {"op": "timer.set", "store": "seats", "partition": "gala", "key": "cart", "after_ms": 1000, "ops": [kv("delete", "gala", key="12")]}
        require(fleet.commit(ahead[0], [kv("put", "gala", key="12", value="held"), lapse]) == "committed", "the cart did not commit")
        time.sleep(4)
        timer = fleet.call("/v1/reads", {"reads": [{"op": "timer.get", "store": "seats", "partition": "gala", "key": "cart"}]})[1]["results"][0]
    return False, f"{len(ahead)} of {3 * IDS} ids were two hours ahead. Four seconds on, a cart of one second under one is {timer['state']}, and due at {timer['due']}"


enter_a_network_of_its_own()
run(check, limit_s=150)
