# The first review

The first review was by an independent check,
of the changes up to `56bf780`. It was made by reading the changes and the code around them. **No
seed was replayed**, so what each failing run showed is taken from the journal.

None of the changes can hide a lost, torn or misordered commit. Four loosen the five-second bound.

## The five-second bound

| commit | was the test wrong? | as strict? |
|---|---|---|
| `ad8f8e1` the clock stops while a needed replica copies a snapshot | **No** | **No** |
| `8a03152` an operator may be needed after the lost disk has caught up | **Only if the promise is narrowed** | **No** |
| `9c7ae5d` the clients respect shrunken queues | Yes | **In part** |
| `a0cad3c` a key taken after the healing has its own five seconds | Yes | **Not quite** |

**`ad8f8e1`.** In seed 1531 a majority could reach each other, and five seconds were not enough. The
promise has no exception for that, so the test was right and the system missed it. The bound is now
up to 60 s in such a case. The exemption is narrow in its trigger (bytes arriving, and no majority
without that replica), but while one group copies, the clock stops for all the others too. It is
true that a replica must catch up before it votes, and that this takes time. So it is a limit of the
product, reachable with default settings once a replica is 64 MiB of log behind and another fails,
and it belongs beside the guarantee, not only in the notes on testing.

**`8a03152`.** With one disk rolled back and another host rebooted, a group can wait for ever although
all three nodes are up and connected. Waiting is the safe choice. The simulator already played the
operator here, and now does so in more states. That is a second limit of the product. The excuse is
also wider than its reason: `vouch_if_stuck` does not test that the group is stuck, and one call to
vouch discards the failure of the whole demand, whichever group caused it.

**`9c7ae5d`.** Sending hundreds of questions at once into a queue of four was the test's mistake, and
the new transaction now writes to every shard, ledgers included, which is stricter. Two things are
looser. Ids left over when there were more than the queue holds may get their outcome after the five
seconds, at one try for each coordinator; that cannot arise with the default queues, and is
reasonable. And the restart of the clock changed. Before, it restarted at the moment when a node
found damage. Now the five seconds run out first, and if any node found damage at any time in them,
the failure is discarded and five more begin. The journal does not mention this.

**`a0cad3c`.** A lock taken 2.5 s after the healing is not one that the promise is about, and the
excuse needs tiny queues, a partial cut and an unresolved id together. But the code does not test
"taken after the healing". It tests that `age_ms` is under five seconds, and a new leader counts the
age of an inherited intent from its own election (`Leader::new`). So an old in-doubt lock is excused
too whenever its shard changed leader after the healing, for up to ten seconds in all. To be as
strict, it should refuse the excuse to any id that held keys on that shard at the healing.

## Less testing than before

| commit | verdict |
|---|---|
| `f116baa` tiny queues in 12% of draws instead of 20% | **A lighter workload**, in the very respect in which eight seeds had just failed. No failure is known to have prompted it, and its stated aim is more commits. But when the odds were later raised on purpose, more failures came. Go back to 20%. |
| `6dc53ab` the follower that chased snapshots | **Weaker.** Demanding that it catches up in 15 s is a fair aim. But the test no longer shows that a snapshot was installed at all, nor that the follower stays caught up, and no planted mistake guards it. The same commit cuts the fuzzing of messages to a fifth and of files to a half, and halves the floors, without saying so. |
| `9ace0b2` a conflict may mean an expired snapshot | The test was wrong: `conflict` is a safe, retryable answer there, though it was documented so only afterwards. **Slightly too loose:** any snapshot that no fresh read returned counts as expired, so a commit's timestamp used as a snapshot excuses any conflict. The commit also stops a crash from half-running a job on a stalled disk, which is plausible. Neither change is in the journal's list. |

## Sound

| commit | why |
|---|---|
| `d893eb4` forced aborts in the counter test | Without a bound, the payment was tried first and nothing was ever undone, so the test's own guard failed. `min(0)` makes the counters stage first. No assertion changed, and the test now does what its name says. |
| `d3dbe26` a page may end at 1 MiB | The limit is documented. A short page must have reached it, be a prefix, and have a cursor that skips nothing. Three wrong pages are shown to fail. |
| `07fcd29` ask the replicas for their locks | The old check could not conclude anything from a full list. The new one keeps the bound, sees deposed leaders, accepts a cut list only if the rest is too young, and demands new commits in more cases. Stricter. |
| `b472da8` heal at once or after a long while | It does change a fault test's timing, and so what every seed does, but the old range remains in five draws of eight, and both additions are harder. Asking only serving replicas for locks loses nothing, since only a leader has any. |
| `54ee089` a made-up snapshot issued later | The refusal was right when it was given. One that any client had heard before the request still may not be refused. |
| `750eeba` a status from a process that has died | The simulator believed a stale report. No demand changed. |
| `d42486b` the last read is split | It was over the documented limit. Everything is still read, and each part is held to the model. |
| `3bdee00` the script for a waiting heir | Rearranged so that it needs its fix, with the same demand. |
| `7bcdde7` more traffic, longer storms, ambushes | Harder on the whole. Up to 64 keys instead of 24 thins the contention, but there is several times the traffic. |
| `ffde5d8`, `cd88a02`, `a5ea229`, `129d46b`, `bed8f8c`, `27f6b70`, `56bf780` | Moves, tracing and new cases. No demand is loosened. |

The other commits in that range only add tests or regression seeds.

## What was restored afterwards

This part is by whoever made the changes, not by the reviewer.

| commit | now |
|---|---|
| `9c7ae5d`, and the width of `8a03152` | Damage excuses only the groups of the node that it stopped. A vouch excuses only its own group, and only if that has no leader. Every other shard's keys and every other decision group's ids are held to the first five seconds. The new transaction needs the catalog and every shard, so trouble in any of those still excuses it. |
| `a0cad3c` | The simulator watches the keys itself. An id counts as holding them since the healing, unless a leader of that shard has been seen without it since. |
| `f116baa` | Tiny queues in 20% of draws again. |
| `6dc53ab` | The fuzzing and its floors are as they were. The script demands a snapshot and then no more of them, as well as catching up. **That failed**: the weaker test had hidden [bug 15](../bugs/bugs-found-by-simulation.md), which is fixed and has a planted mistake. |
| `9ace0b2` | A commit's timestamp has an age, like a read's snapshot, and excuses a conflict only once it may have expired. A bad history shows it. Nothing is promised of a snapshot that a client made up. |

Of the first 9,000 seeds under these demands, two failed. One was bug 16. The other, 928600848063,
was a mistake in the first draft of the narrower excuse, which was never on the main branch: an id
queued for a key, holding none there, behind an id whose decision group was waiting for an operator.
Such a waiter is now excused with the holder.

Seed 357 then showed the narrower excuse to be wrong once more. The catalog and a payments shard were
waiting for an operator, and a queue of four had not yet let an id be resolved. It had taken a seat
three seconds after the healing, and could not commit. The promise is conditional on the coordinators
and the affected stores, so such an id's keys are excused until it is resolved, which must still
succeed at the first try. Both cases were excused before the restoration too, with everything else.

Two limits of the product remain: the time to copy a snapshot when a majority depends on it
(`ad8f8e1`, which still stops the clock for every group), and the wait for an operator after one lost
disk and one reboot (`8a03152`).
