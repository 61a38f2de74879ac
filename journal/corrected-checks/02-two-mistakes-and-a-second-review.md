# After 100,304 fresh seeds of `4f3fe0a`

Two failed, and both were mistakes in the simulator. They are reviewed below.

| seed | what happened | now |
|---|---|---|
| 7015458 | A file with a flipped bit was removed, so the simulator forgot the harm. But the leader had it open for a snapshot, found the damage and stopped, as it should. | A file counts as rotten for as long as anyone has it open. |
| 7114943 | With a queue of two and the catalog awaiting an operator, a leftover id's one try at each coordinator was turned away, because the test's own last `resolve` was still in the queue. | The tries begin when that has ended, at most 400 ms later. Only throttled runs are excused by them, as before. |

## A second review

By another independent check, of `afaa05b`, `4f3fe0a`, `4caf6c5` and one correction to `testing/independent`.
The simulator's changes were read, and **no seed was replayed**: what each seed showed is taken from
the account above. None of them can hide a lost, torn or misordered commit.

| change | was the test wrong? | as strict as the promise allows? |
|---|---|---|
| `afaa05b` the restored demands | They were too weak | **Stricter in every respect, but not quite** |
| `4f3fe0a` the wider excuse after seed 357 | Yes, given the documented wait for an operator | **No** |
| `4caf6c5` the two corrections just above | Yes, both | The first is. The second **nearly** |
| `install_proxies` | Yes | Yes |

**`afaa05b`** does what "What was restored afterwards" says. Two things are still wider than their reasons. A node
that stops on damage excuses its groups even if they kept a leader and a majority throughout, which
is the loss of a minority, and the promise covers that. And what is excused gets five new seconds
from the end of the first five, not from the moment when the damage was found.

**`4f3fe0a`.** In seed 357 the catalog and an affected store had no leader, and the key had been held
for two seconds. The promise asks nothing there, once the wait for an operator is accepted as a limit
of the product. The replacement is stricter than what stood before `afaa05b`, but excuses more than
that case needs:

1. It does not ask when the key was taken. A key in doubt since before the healing is excused too.
   Such keys also bypass `began_since`, so after the id is resolved they may stay until ten seconds
   from the healing.
2. `is_held_up` counts every shard of a store that the id names, not the shards that it touches.
3. "Troubled" includes the groups of a node that stopped on damage, leader or not. So one follower
   of an untouched shard can excuse an id's keys everywhere.
4. An id that queues behind an excused one used to be excused for that wait alone. Now all its keys
   on every shard are, and so on down the queue. The account above does not mention this, and seed
   357 as described does not need it. Unlike the first three, it applies with the default queues.

To be as strict: use the shards touched; require that the troubled group lost its leader or its
majority; give a key that is excused five seconds from when it was taken or its id was resolved; and
excuse a waiter only where it waits. **These are not done.**

**`4caf6c5`.** A file that is open can be read, so the harm rightly counts until it is closed. And a
test must not fill the queue that it then tries. The wait comes after the keys are judged, and a late
outcome still fails a run that is not throttled. But damage found in those 400 ms can now excuse an
id that was already late, and a key with less than 400 ms left gains the difference.

**`install_proxies`.** A cut that nodes can dial round is no cut, so the commits in it were rightly
acknowledged, and the harness was wrong. The fix changes no checker, seed, load or timing, and makes
the cuts harder. Nothing kept it true, however: the same leak would have made two of the three link
faults pass without cutting anything. Each cut now ends with a test for connections round the
proxies. With the fix taken out, that test named 10 of 12 nodes and a "cut off" coordinator stayed
ready; with it, none, and the coordinator was not ready. The price of the fix is that runs on `small`
never use an address that a node has announced.

## What was done about it

This part is by whoever made the changes, not by a reviewer.

| finding | now |
|---|---|
| `ad8f8e1` the clock stops during a copy | Removed. [The system no longer waits](../catching-up-without-a-pause.md). |
| No new commit is demanded through a partial cut | Removed, with the excuse of `a0cad3c` for keys taken behind such a cut. [The leader hands over](../one-placement-policy.md#before-the-policy-a-leader-that-is-partly-cut-off). |
| `afaa05b` damage excuses a node's groups, and restarts their clock | Only a group that the node led, and that has no leader at the deadline. It must have one five seconds after the stop. The excuse was first removed altogether, and that was wrong: in seed 409379 a leader found damage 20 ms before the deadline. |
| `4f3fe0a` 1: any key of such an id | Only one taken since the healing. It is looked at again when its own five seconds end. |
| `4f3fe0a` 2: every shard of a store | Only the shards that the id touches. |
| `4f3fe0a` 3: groups that kept their leader | Only a group that has none, and needs an operator. |
| `4f3fe0a` 4: all the keys of whoever queues | Only the wait itself, only in a throttled run, and for five seconds. |
| `4caf6c5` the 400 ms | Who is excused, and until when, is settled at the deadline. |
| `8a03152` the operator | Unchanged: [nobody else can know](../one-lost-and-one-rebooted.md). |

Three changes are not purely tightenings. A key that is first taken *after* the deadline, by an id
that was left over, must be free ten seconds after the healing; before, it had to be free when the
earliest excused key was. A replica may report that it is `copying` without the simulator having harmed
its disk, since any that the log has left behind now does. And the planted mistakes
`probing-after-a-snapshot` and `unbounded-backlog-for-dead-peer` moved with the code that they break.
