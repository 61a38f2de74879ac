# Buyers gave up long after a pause at the peak

**What you would see.** After every node was restarted and then paused at the peak, on one machine, thousands of buyers can still give up about 20 s later.

**What to do.** Leave capacity to spare. Nothing is lost.

**This is open, though [the jam](#a-jam-at-half-the-peak) is fixed, and the rest may be the test's own doing.** It has given no wrong answer. With that fix, [run 31 passed, but run 33 failed in this way again](../runs/promises-after-the-jam.md). On `fbbd0de3` its pause [passed once](../runs/promises-at-version-14.md#what-passed).

**How it shows.** In run 33 of [the check of the promises](../runs/fault-tests.md#the-check-of-the-promises-on-6f9ad01), every node was paused at the full peak, on one machine. About 4,700 of the background load's buyers gave up 17 to 24 s afterwards, which fails `resumes`.
The pause came 5.5 s after a restart of every node, so there was a backlog already. At half the peak the same fault passed then, but [has since failed far worse](#a-jam-at-half-the-peak). The two may have different causes.

**Cause.** In a smaller scene, it was the recorder, whose [clients had one thread's share of the cores](../corrected-checks/clients-with-one-threads-share.md). The same layout had 16 quiet cores and `RATE=0.52`, and every node was paused and then killed.
The generator's threads then wanted a core nearly all the time, though about three stood idle. One run each:

| the clients' weight, in threads | 1 | 9 |
|---|--:|--:|
| Cores that the generator had, and waited for | 0.9, 1.5 | 1.3, 1.2 |
| The same for the recorder | 1.1, 11 | 1.3, 3.5 |
| Bought a second from the backlog, where 42,000 is usual | 32,000 to 73,000 | 58,000 to 92,000 |
| Seconds for which buyers went on giving up after the restart | 30 | 12 |
| Gave up | 30,776 | 11,094 |
| `resumes` | Failed | Held |

Three more runs with the greater weight passed, in which 1,826, 28,598 and 13,496 gave up. It stays open until run 33 passes without `CLAIM`. The second in which that run's own checkouts timed out may have had the same cause, since its recorder was held up for up to 728 ms.

**Wrong guess.** We suspected flushes that a common restart had put in step, and that starved until their tables were overfull. In two surges, polled each second, no memtable passed 16 MiB of its 64.

**Expected to fail:** `test_recorder[buyers-give-up-after-a-pause]`, in `tests/test_known_issues.py`. It has the pause alone, so it may well pass.

## A jam at half the peak

It was seen once, in run 31 of [the check on `a5a4be66`](../runs/promises-after-the-last-fixes.md), on the shape `medium` with 40,800 sales a second. Runs 32 and 33 passed the same fault, but there it did not follow the power cut.
In run 33 it followed a restart of every node.

| seconds | what the history and the logs show |
|--:|---|
| 20 to 25 | The power is cut, and every node starts again. |
| 27 to 30 | Every node is paused, while the backlog is being cleared. |
| 31 to 35 | 36,000 to 48,000 are bought a second. |
| 35 to 57 | **Only about 18,000 to 27,000 are bought a second, and about 18,000 give up.** Some 12 of the 32 cores are idle, and no leader changes. |
| 57 to 60 | Sales rise to 35,000. Most of the recorder's commits in `payments` still fail. |
| 60 to 62 | The next fault cuts the coordinators off. |
| 64 to 70 | Sales reach 80,000 a second, with the same leaders of `payments`, and the backlog clears. |

So it is not known whether the jam would have ended by itself. From 38 to 56 s:

| the recorder's commits that touch only | number | median | timed out or `unavailable` |
|---|--:|--:|--:|
| `payments` | 7,040 | 807 ms | 72% |
| `seats` | 7,762 | 13 ms | 5% |
| `orders` | 268 | 11 ms | 1% |

- This time the wait was in the cluster, since the recorder's own calls failed, through all twelve coordinators alike.
- Reads of `payments` failed too, 61% of them. Single accounts' reads failed from 0% to 80% of the time, so it may have been one shard of the two.
- No lock was older than 3.6 s. `unlock-5s` failed because its overwrites could not commit.

**Its cause** was that [a backlog starved the payees](../a-backlog-starves-the-payees.md), as far as a reproduction can show: the run kept no metrics of the nodes. `e4dd6fe8` mends that.
On `714682b` the same run had new commits `unavailable` for 10.1 s here. [A cause of that](short-pause-jams-commits.md) was fixed, and it passed on `6f9ad01`.

The test above does not set this scene. This command does, on 32 cores in under three minutes, though its timing differs each time:

```sh
ONCE=true RATE=0.5 REPLICAS=3 DISK=34G \
FAULTS='^(kill:every|term|race|pause:every|isolate:(every|coord)|storm|old-rebooted|empty|power:|two-(killed:leaders|emptied))' \
testing/promises/run.sh ledgerline 1500 31
```

With the fix, on 16 cores at `RATE=0.4`, its first twelve faults broke no check, and 69 buyers gave up. The run was cut short before the last fault, so it gave no verdict. The old build was not run at that rate.

**With groups of twelve** and TLS, at 0.8 of the peak on 24 cores, [buyers gave up for seven minutes](../runs/the-promises-on-twelve.md#what-failed-at-08-of-the-peak) after a stoppage of 5.5 s, while other faults followed. Whether that has the same cause is not known.

**On separate machines** at the peak, [38,493 gave up](../runs/separate-machines-after-0.4.md#faults-at-the-peak) on `ee2b38bd` when the zones were cut from each other for 5.5 s. Most had come in its first second, so they may have lost their turn in [the client's backlog](../serving-a-backlog.md). That is not traced.
