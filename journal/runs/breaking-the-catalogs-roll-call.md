# An attempt to break the catalog's roll call

By a model that wrote none of `46100bb2`, `b30a9020` and `8511595a`. Secure clusters ran on two to four cores of one very busy machine, so the times are rough.
Five buyers each committed a key and read it back through a random coordinator, while tokens were made and revoked. No read missed its commit, and no healthy leader was contradicted.

## Found

- [One store's word stopped every read](../bugs/one-store-holds-up-the-catalog.md), and [a restored catalog forgot thefts](../bugs/restored-catalog-changes-snapshots.md#stolen-tokens). Both are fixed in `007da28c`. On real processes, coordinators on old disks then learnt of a theft from the stores.
- A shard that returns after the roll call, and a token with 2,048 revocations after it, now have expected failures.
- **Left:** an archive keeps two copies of each layout that it meets, and `prune` removes none. 2,300 revocations added 30 MB, and each further one can add 86 KB.

## Failovers

The longest time without a commit, in seconds, before `007da28c`. Each fault of a leader or a minority was made twice.

| fault | 6 coordinators | with a store and both spares dead | 12 coordinators | likewise |
|---|--:|--:|--:|--:|
| The catalog's leader is killed | 0.10 | 0.21 | 0.25 | 0.28 |
| It is paused | 0.35 | 0.48 | 0.45 | 0.42 |
| The largest minority, with it, loses power | 0.12 | 0.66 | 0.58 | 0.40 |
| That minority returns | 0.16 | 0.17 | 0.81 | 0.99 |
| Every coordinator is killed and started | 1.17 | 2.25 | 1.36 | 2.44 |
| Every node loses power and is started | 1.28 | | 1.97 | |

A rolling upgrade of six from `c05bddb9` stopped commits for 0.28 s at most. Halfway through, three kills of the leader cost 0.11 s at most, and a power cut of the coordinators 1.15 s.

2,300 revocations, at about ten a second, ran beside an archiver, a split and a move. The gaps were about a quarter of a second, and the archive was verified and restored.

## Traces

**Leaders that are contradicted in routine runs.** That happened once in 2,754 runs: `storm`, seed 5222782225058, just before `007da28c`. The leader of term 2 had been deposed and did not know it. A node's first answer reached it after that node had heard of term 3.
So the word was true, and it was a leader that could issue nothing anyway. The author's two runs were not kept, so their cause is only likely to be the same.

**The hand-back between slow disks.** The longest of 40 recoveries from a power cut in the simulator, in ms:

| syncs | coordinators | median | longest without `8511595a` | with it |
|--:|--:|--:|--:|--:|
| 90 ms | 3, 5 | 2,824, 2,919 | 3,564, 3,427 | the same |
| 120 ms | 3, 5 | 3,517, 3,641 | 3,975, 4,554 | the same |
| 150 ms | 3 | 4,190 | **5,305** | 4,728 |
| 150 ms | 5 | 4,303 | 4,826 | 4,826 |

So it is a cure, and holds beyond the script's six seeds. But at 150 ms only about 0.2 s is to spare.

**The three scripts that failed with a roll call in the first term** were not reproduced. With that put back, all 27 scripts of `floods`, `slow_syncs` and `limping` pass, and those of `slow_syncs` also without `8511595a`.
The slim margin above may explain the two on slow disks. The flood is not explained.
