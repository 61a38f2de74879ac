# Turning commits away delayed the outcomes of a backlog

**How it showed.** `rush` seed 5361106150316 missed the five seconds [again](commits-delay-outcomes.md), by 100 ms, just after bodies were packed apart from heads.
It has about 3,400 ids in doubt, on machines that are 128 times too slow, and its decision leader's disk stalls at the healing.

**Where the time went.** The successor led after 0.84 s, and its thread was then about 95% busy until the end. We charged each unit of its work to its line of code, and sorted its requests.
In four seconds it took in 7,964 of them, and logged 3,727 outcomes. Of the 4,436 in the middle 2.2 s:

| requests | share |
|---|--:|
| resolves that cancelled an id | 49% |
| commits that it turned away | 26% |
| resolves that were asked again, since the first answer came too late | 19% |
| others, such as lookups | 6% |

**Cause.** The leader already began few commits in a flood of cancellations. But each of the others was still forwarded, looked up in every layer of the table, and answered.
That costs about half of what a cancellation does. A gateway that held no resolves spent its whole window on them.

**Wrong guesses.** We suspected the changes since `c05bddb9`, where the seed takes 4.6 s. But the wait for every shard ended within 15 ms, tallies were logged within about 10 ms of asking,
and the catalog had no election. Nothing in the leader's sixteen costliest lines unpacks a body. The run differs in its successor, which now also leads the catalog.
With other choices of gateways, the unfixed code takes from 4.7 to 5.1 s, so the margin was gone in any case. We did not vary `c05bddb9` in that way, so a small added cost is not ruled out.

**Fix.** A leader that turns a commit away for want of room, while it is flooded, tells that gateway so, at most every 50 ms. For the next 100 ms the gateway itself answers 503 to that group's commits
whose ids are dated within half a second of the present. Older ids go on as before, since they may be repeats that are owed an outcome. The message needs cluster version 18.

**Options.** Seconds until the last outcome, in this seed and 361106149765, each with four choices of gateways.

| | least | most | runs that failed, of 8 |
|---|--:|--:|--:|
| No change | 4.6 | 5.1 | 2 |
| The leader holds its echoes for up to 400 ms while a 16th of its room is cancellations | 4.8 | 5.2 | 5 |
| The same, at an eighth | 4.7 | 5.1 | 2 |
| The same, at an eighth, for up to 100 ms | 4.6 | 5.0 | 0 |
| After any refusal for overload, the gateway refuses new ids for 100 ms | 4.0 | 4.2 | 0 |
| The same, for 400 ms | 4.0 | 4.2 | 0 |
| The same, for 400 ms and ids of any age | 3.8 | 4.0 | 0 |
| **Only on a flooded leader's word, for 100 ms** | 4.1 | 4.3 | 0 |

Held echoes mostly brought the first new sale forward, but not the last outcome. To go by any refusal needs no message, but would change every ordinary overload.
To refuse ids of any age would keep outcomes from clients that only resend. [The patch](refusals-delay-outcomes.patch) has these attempts, behind environment variables.

**Test.** `floods::a_backlog_has_its_outcomes_in_time_though_new_buyers_keep_coming`, and the planted `flooded-leader-is-not-spared`. Without the fix the leader there refuses 3,153 commits itself, and sells 166.
With it, it refuses 1,064 and sells 199. That script meets the five seconds either way, in 4.4 and 3.9 s, so it fails by the count.
With the fix switched on only at the healing, the run that failed is the same up to then, and takes 4.1 s.

**Cost.** During a flood, a new commit may get 503 when the leader has just found room, and a repeat may get it until its id is half a second old. `ledgerline_shed_total` does not count what a gateway refuses.
Callers whose ids are dated far from the cluster's date spare the leader nothing. The bound still depends on capacity. None of this was measured on real processes.
