# Three fresh seeds that wait

On commits from `a1c49abf` to `bd1040b8`, 28332 runs of the routine stories and 12042 of the others had six failures. Three were faults of the simulator's readers, and are fixed.
**These three are not fixed**, and their seeds are not in `regressions.txt`. None reported a wrong answer. The causes are from their traces on `72ddcd81`, where all three fail.

| seed | what happened | on `a1c49abf` | on `bd1040b8` |
|---|---|---|---|
| `storm` 653759365263 | Two of three coordinators restarted. 0.3 s later a shard lost one replica, and its leader rebooted. One decision group [would not speak for it](../bugs/laggard-speaks-for-restored-groups.md), so it waited for the dead replica. | passes | passes |
| `slog` 5153753466167 | A shard had two rebooted replicas and a harmed one, and no decision group spoke for it. That is a wait for a `vouch`. | fails | passes |
| `upheaval` 5094632471402 | A decision group of five had two harmed disks and a newcomer. All three wait for two entries that were on one of the harmed disks. | fails | fails |

A pass here shows only that the run has changed.

- **The first is the nodes' fault.** After a peer's restart a coordinator asks the shards' leaders to speak again, and 0.3 s did not do. We have not found why.
- **The second seems to be the check's.** It excuses that wait only if some replica is bidding at the deadline. The harmed one had found damage and restarted, and the next bid began 50 ms after the deadline.
- **So does the third.** The story accepts a wait when a majority's disks are bad or new, but `lacks_good_disks` looks for a suspect replica, and these were catching up.
