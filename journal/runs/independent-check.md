# Runs of the independent check

[Its page](../../testing/independent/README.md) says what it does.

**`8b13f67` and its parent gave no wrong data and lost no commit, at up to 0.6 of the peak. Three runs of eight failed:** one by a needless `conflict`, and two by
missing the five seconds in an overload that did not end. See [the runs](#the-runs).

## The runs

These are all the runs on `8b13f67`. The first was on its parent, `97ab23f`, which differs only in how outcomes expire. They had 24 cores, and runs 2 to 5 shared them, as did 6 and 7.
*Load* is `--bench "workloads/peak.toml --rate-scale N"`, with `--accounts 1000000 --time-scale 2.8` on `brambleway` and `--accounts 3000000 --time-scale 2.2` on `small`.
The recorded clients had `--rate 500 --limits`, but `--rate 1000` alone in runs 3 and 4, and no `--limits` in run 6.

| | shape | suite and options | load | faults | calls | slowest outcome | oldest lock | result |
|--:|---|---|--:|--:|--:|--:|--:|---|
| 1 | `brambleway` | `outages --seed 404` | 0.6 | 7 | 127,983 | 2.74 s | 1.26 s | **failed**: a needless `conflict` |
| 2 | `medium` | `failures --firewall --secure --seed 401` | | 42 | 381,994 | 1.46 s | 1.67 s | passed |
| 3 | `small` | `machines --seed 402` | | 5 | 98,414 | 1.25 s | 0.85 s | passed |
| 4 | `small` | `operators --seed 403` | | 7 | 136,361 | 0.65 s | 0.75 s | passed |
| 5 | `small` | `tables --seed 406` | 0.05 | 2 | 44,149 | 1.10 s | 2.00 s | passed |
| 6 | `medium` | the three `read_deposed_leaders` faults, `--rounds 2 --firewall --secure --seed 407` | | 6 | 78,238 | 2.55 s | 1.10 s | passed |
| 7 | `brambleway` | `fives --firewall --seed 405` | 0.5 | 10 | 90,648 | 4.53 s | 1.87 s | **failed**: 5.51 s with no commit to every shard |
| 8 | `brambleway` | the same, alone, to find the cause | 0.5 | 10 | 97,041 | **5.28 s** | 1.52 s | **failed**: that outcome, and 5.09 s with no commit to every shard |

`intruders.py` passed, once `httpx` was installed. So did all four audits by `bench`, and two light trials of the check on an earlier build (seeds 390 and 391).

**Run 1.** One of 3,363 verdicts on interactive transactions was a `conflict` although the scan would have answered as at its snapshot. One commit had changed that answer, and a second,
acknowledged a millisecond before the request, had changed it back. A shard compares answers without waiting for those who hold the keys (`confirm_read`), so it must not yet have heard of the second.
It cost a retry, and [has been fixed since](../bugs/conflict-before-finish.md).
`bench` bought 43,296 a second, and **939,452 buyers gave up**, about a tenth. It recovered after every outage. The host took 1% of the cores.

**Runs 7 and 8.** The deadlines were missed just after `power_cut_with_one_missing`, on a machine that was already overloaded: the host took a quarter of the cores.
The late outcome was for a client that only resent, with a timeout of 500 ms, and got 503 and 504. Worse, **`bench` bought nothing from its 48th and 75th second to its end**,
about a minute after the last fault, and 6,955,992 and 5,871,198 buyers gave up. Its generator ran 6 to 11 s late, and buyers give up at 10 s. In run 8 its two busy threads always wanted a core, and had one for under two thirds
of the time. The cluster averaged 14,000 commits a second, and went on serving the recorded clients. With no faults and no other clients, the same shape just carried this load:
40,632 a second, with a p99 of 241 ms. Whether the generator, the Rust client or the cluster keeps that overload going was not established. `bench` saw locks of up to 7.2 s, by a count that includes the outages.

**Run 6** was made because in run 2, 102 of 4,485 reads that could reach only a deposed leader were answered, all rightly. Here 14 of 6,562 were, and each had been sent before a successor's commit was acknowledged.

**Run 5.** Two replicas caught up from archives, three copied tables, and each shard's preferred leader read 700 to 900 MB from its disk. No buyer gave up.

## The promises

"Held" means that no run found a violation, and that each checker named had cases to judge. Checkers are in `checkers.py` and `deadlines.py`.

| promise | checked by | the runs above |
|---|---|---|
| **The requirements** | | |
| All or nothing, and no reader sees a part | `whole_transactions`, `exact_reads` | held |
| No seat is sold twice | `seats_sold_once`, `serial_commits` | held |
| An acknowledged commit is in every store, and survives any crash or restart of processes | `commits_survive`, `exact_reads`, `nothing_skipped` | held |
| No acknowledgment without a majority | `no_false_acknowledgment` | held |
| Serializable, with interactive transactions and scans, in real-time order | `serial_commits`, `real_time` | held |
| An abort alters nobody's write | `exact_reads`, `seats_sold_once` | held |
| Increments end at the committed sum | `exact_sums` | held |
| The outcome can be had within 5 s | `outcomes_in_time` | held |
| Locks clear within 5 s, and every shard commits again | `locks_in_time`, `locks_are_listed`, `sales_resume`, `every_shard_resumes` | locks held; **commits missed twice** |
| **The guarantees, the architecture and operations** | | |
| A deposed leader gives no old data, at any snapshot, also while the catalog changes leader | `deposed_leaders`, `exact_reads`, `real_time` | held |
| An old, empty or damaged disk catches up before it votes or answers, with no operator | `exact_reads`, `nodes_recover`, `replicas_agree` | held |
| Without a decision group, a shard that changes leader waits, and the others go on | `takeover_waits` | held |
| A hand-back does not stop a shard | `hand_backs_wait` | held |
| Leadership returns: soon after a restart, and otherwise in 33 s | `leaders_return` | held |
| Without the catalog nothing commits, but outcomes can be had | `catalog_is_needed` | held |
| A replica that was away fetches only what it missed, also if interrupted. Cold data costs no right answer | `exact_reads`, `replicas_agree`, `nodes_recover` | held |
| No shard halts under the promised faults | `never_halts` | held |
| A shard whose disks all go back serves nobody, and loses nothing once it has the newer ones | `old_disks_serve_nobody`, `commits_survive` | held |
| An old id that is only resent gets its outcome in 5 s after an outage | `resends_in_time` | **missed once** |
| Overload costs time, and never a right answer | `one_outcome`, `true_refusals`, `bench_is_clean` | held |
| A node exits within 1.5 s of SIGTERM | `exits_in_time` | held |
| **The contract, the API and security** | | |
| An id has one outcome, and a cancelled one never commits | `one_outcome`, `statuses` | held |
| Refusals and conflicts are true, and `conflict` goes first | `true_refusals`, `true_conflicts`, `conflicts_first` | **one false `conflict`** |
| Operations, versions, scans and entries are as documented; snapshots last their time, then get 410 | `exact_reads`, `statuses`, `expired_commits` | held |
| `stale` says whether a read would now answer differently | `true_staleness` | held |
| Bad input, a reused id, or a missing, revoked or weak token changes nothing | `turned_away` | held |
| **Machines and operators** | | |
| A commit survives a power cut, and a disk that is full, stalled or failing. Wrong clocks cost no right answer | `commits_survive`, `exact_reads`, `real_time`, `statuses` | held |
| A node exits on an error of its disk | `failed_disks_stop_nodes`, `nodes_recover` | held |
| A group that cannot know the truth waits, `status` says why, and a right `vouch` loses nothing | `doubtful_groups_wait`, `commits_survive`, `nothing_skipped` | held |
| A decision group whose disks all go back halts, and gives no wrong outcome | `old_disks_serve_nobody`, `one_outcome` | held |
| A drained node leads nothing until it restarts | `drained_nodes_follow` | held |
| A node at a new address tells its peers, and counts for a majority | `nodes_recover`, `every_shard_resumes` | held |
| No counter or balance overflows | `serial_commits`, `true_refusals` | held |
| `stale` is true of pages too, and an expired read gets its 410 at once, even of a held key | `true_staleness`, `expired_at_once` | held |

These runs did not cover:

- The full load. The most was 0.6 of the peak, and `failures`, `machines` and `operators` ran only at a light load, and not on `brambleway`. The five seconds are not timed for the crowd's ids, nor
  with gigabytes to copy.
- `cut_stores_from_coordinators`, two bad disks of five at once, and short retention (`--versions-s`), in the runs above.

## Earlier rounds

None found a wrong outcome, wrong data or a lost commit. This page's history has the details.

- On `e48e47f`, five runs of six passed, at up to a quarter of the peak. In the sixth, four paused nodes died, probably of SIGHUP when the check's shell exited. A trial with
  `--versions-s 2` found that a read which waits for longer than versions are kept gets 410, though it gave no snapshot.
- On `deac78f` and just before, on an overloaded machine, five runs failed and one was void. Commits to every shard stopped for 5 to 52 s, outcomes took up to 9 s,
  a copy was starved, and the check made mistakes of its own.
- On `d891d09`, all nine runs passed.
- On `6675816`, four runs of four passed on `brambleway`, seed 61 among them. One on `small` was stopped unfinished, when a
  review led to more fixes.
- On `75a3a2d`, the check found three faults in the system, all since fixed. [Leaders that were starved of CPU](../one-placement-policy.md#before-the-policy-a-leader-that-is-starved-of-cpu)
  kept leading, and for 7 s nothing committed to every shard. A leader that had just got its group back gave way for nothing
  (seed 61). And a read at an expired snapshot waited for a held key before it got its 410.
- On `e21d002`, the one run (seed 61) stopped when a restarted node seemed to give no answer for 60 s. That was
  [the check overloading itself](../corrected-checks/09-the-checker-that-overloaded-itself.md).
- On `fe81bdb` and `bd27843`, three runs of six failed because `stale` could miss a commit, which `e21d002` fixed. In one, an
  outcome also took 5.55 s while the check was stalled.
- Short trials on `e4563a5` and `cd86a83`, found two things. A deposed leader could say `stale: false`
  after its successor had committed, and the system was changed. A preferred leader can give way needlessly as a cluster
  starts, and then stays away for 30 s. That was at first documented rather than fixed, and `leaders_return` went from 10 s to 33 s.
  Two other failures were mistakes in new parts of the check.
- On `92f2eb6`, three runs of six failed, with no wrong answer: the checker misdated a lock, a hand-back stopped
  healthy shards, and the whole machine stalled for 5 s. [The journal](../corrected-checks/README.md) reviews each
  correction to a check.
