# A leader whose host steals its cores

**Problem.** On 54 virtual machines, a few lost half of their cores to their hosts for minutes, and their replicas kept leading. At the peak their bare round trip was 5 to 6 ms, against 2 for the others.
In a ladder of rates, two of them led hot shards, votes took 2 s at the p99, and buyers gave up from 166,000 a second. A generator was robbed in that run too.

**Cause.** [The placement policy](one-placement-policy.md) could not see it. A hypervisor's pauses last a few milliseconds each, and the guest's scheduler does not count them as queueing.

**Decision.** Each node reads the machine's stolen time once a second, as a share of its work. That enters the delay which replicas already compare, so no message changes.
A leader goes once over 55% is stolen, and only to a follower that is far better off. The constants were chosen from the records of one run, and not tuned.

| option | verdict |
|---|---|
| Lower the policy's margin of 40 ms | Not tried. Ordinary jitter would move leaders. |
| Stolen time over work alone | An idle machine read up to 390%, since each wake-up is stolen from. So a tenth of the machine's time counts as work. |
| Clients leave a slow decision leader | Built too. It cannot help a shard, and only the Rust client does it. |

**Its own gain.** One build with a switch ran the peak for 24 s on 54 machines, in turns, with clean audits. Waits are in ms.

| | median | p99 bought | p99 refused | handovers, with loading and the audit |
|---|---|---|---|---|
| Off | 25, 23, 25 | 128, 54, 61 | 155, 100, 106 | 0, 0, 0 |
| On | 21, 22, 23 | 53, 55, 60 | 94, 96, 103 | 20, 28, 32 |

**That is weak evidence.** Two pairs show no gain. In the bad run an open decision group's leader lost 1.3 of its 4 cores, and no run with the switch on had that fault on a first leader's machine.
We kept it because the handovers cost nothing that we could see. Its effect on the highest rate was not timed alone.
