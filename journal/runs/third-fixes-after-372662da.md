# The third fixes after 372662da

These are the changes since `e6b48afd`. Three independent checks tried that build, and found 15 bugs. Their records had no lost commit. The worst find was [a restore that mixed two histories](../bugs/full-list-hides-a-loss-from-the-archiver.md).
Three more tried the fixes. One showed that [healing two lost nodes](../bugs/two-losses-are-not-healed.md) could lose sales, so that fix was undone. The check of tallies and backups had only about 13 minutes, and nobody has tried the changes after `ba091e6d`.

## What they cost

`ledgerline bench workloads/peak.toml --shape brambleway --accounts 3000000 --time-scale 0.25` ran on one virtual machine of 32 cores and one disk, with the builds in turns. Every audit was clean, and no run had an election.

With each build's defaults:

| | `372662da`, groups of five | `c81f11a1`, groups of twelve |
|---|--:|--:|
| Bought a second | 81,262, 81,300, 81,301 | 73,312, 77,465, 80,829 |
| Commits a second, while the peak lasted | 81,696, 81,726, 81,707 | 56,958, 68,896, 78,543 |
| Gave up | 0 | 89,881, 38,105, 1 |
| Median, ms | 39, 15, 15 | 852, 780, 496 |
| p99, ms | 309, 28, 27 | infinite, infinite, 1,351 |
| The servers' CPU for a checkout, µs | 212, 177, 184 | 178, 183, 191 |
| Seconds that the cores waited for the host | 19, 2, 2 | 90, 13, 1 |

With `--coordinator-replicas 5`:

| | `372662da` | `c81f11a1` |
|---|--:|--:|
| Bought a second, with none giving up | 81,294, 81,307, 81,304 | 81,298, 81,301, 81,296 |
| Median, ms | 17, 13, 14 | 28, 25, 32 |
| p99, ms | 178, 21, 24 | 55, 54, 73 |
| The servers' CPU for a checkout, µs | 202, 178, 180 | 199, 200, 191 |
| Syncs of logs a second | 3,867, 3,812, 3,726 | 8,706, 9,196, 8,006 |
| Seconds that the cores waited for the host | 3, 1, 12 | 1, 1, 4 |

So all the fixes together double the median and the syncs. Before [tallies](../tallies.md), in another sitting, those were 23 ms and 5,600. No fix was measured alone.

## Checks that are weaker than they were

- [28 scripts](../corrected-checks/stories-without-tallies.md) run with the tallies kept from the shards. With real tallies, failures in `absence`, `room` and `resumed_majority` were not traced, and the expected failure of `slow-links` passes.
- The test that a refusal costs no store a write also runs at 16 (`c6b1a7f0`). At 17 it demands only that no row is written, since tallies broke promise N108. A review rejected that as less strict.
- No test fails without the fix for `deposed-leader-marks-a-later-era`.
- In the model of old disks, the case with half of an even group's disks bad [no longer holds](../bugs/twelve-wait-for-a-dead-machine.md).
- The planted bugs have not been run, and tallies may hide some. Nor have the 20,000 fresh seeds. On `c94e6095`, 300 of each of eleven stories found one crash, which is fixed.

## Fixes that are left to try

A review tried to refute ten arguments that no fix exists. Four stood whole: `added-stores-commit-called-aborted`, `feed-stands-still`, `saved-id-hides-another-body` and `upgrade-changes-told-dates`.
The others have its ideas on their pages: `unseen-snapshot`, `two-lost-writes`, `forgotten-witness-outlasts-a-vouch`, `repair-deletes-last-good-copy`, `old-id-runs-again-after-a-restore` and `late-thread-misses-its-commit`.
`resumed-leader-leaves-no-leader` and `restored-catalog-changes-snapshots` have patches that were not fully tested. The proofs that `d2205301` added came after that review.

## Leads

Seen on an overloaded machine, and not traced:

- A chaos run missed deadlines, and read a canary's commit whose answer it had not recorded.
- Two tests of saved clusters, two of the mirror and `test_mass_deletion` failed, and later passed. A run of 500 splits and merges missed a deadline in round 438.
- Of 120 runs of the twelve scripts about dates, 31 gave no verdict. None failed.

Seen once, or only read:

- Heirs seem to inherit no tally, so a split while a decision group is down could hide the evidence against its old disks. A halted shard seems to log tallies, which go when its newer disks return.
- The `equals` that replaces a dead `version` in `undone.jsonl` could match another buyer's equal value.
- `floods::overloaded_groups_of_twelve_hold_no_key_for_long` and `a_shard_that_fills_a_second_time_takes_deletes_again` failed on a draft that shifted their timing.
- With one decision group paused, a restarted archiver lagged by 4.9 s. The advice for `FewerOutcomes` has a run of spaces.
- After an insecure cluster was secured, the renewal of an earlier pin gave a new snapshot in silence.
- `upgrade finish` can be rejected after it has ruled out going back.
- A restart may delete a checkpoint's old runs before its frame is sealed.
- The step "move away the later ones" in the manual of recovery may choose stale `damaged-*` files.
- One key in doubt holds up every `store.scan` page of its shard.
- The model of tallies has two ways to make up a lost count, and neither has a test in the nodes.
- A restore's memory after a long outage of one decision group was not measured.

No real process has been resumed from a snapshot, since CRIU fails on the kernel that the checks had.
