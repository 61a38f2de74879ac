# Were the corrected checks as strict?

When a fault test fails, the system is to be fixed. If the test was wrong, its replacement must be as
strict, and someone who did not write it must check. This page records those reviews, oldest first, and
[the changes that had none](#an-outside-audit-of-every-change-to-a-test).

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
| `6dc53ab` | The fuzzing and its floors are as they were. The script demands a snapshot and then no more of them, as well as catching up. **That failed**: the weaker test had hidden [bug 15](bugs-found-by-simulation.md), which is fixed and has a planted mistake. |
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

## After 100,304 fresh seeds of `4f3fe0a`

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
| `ad8f8e1` the clock stops during a copy | Removed. [The system no longer waits](catching-up-without-a-pause.md). |
| No new commit is demanded through a partial cut | Removed, with the excuse of `a0cad3c` for keys taken behind such a cut. [The leader hands over](partly-cut-off.md). |
| `afaa05b` damage excuses a node's groups, and restarts their clock | Only a group that the node led, and that has no leader at the deadline. It must have one five seconds after the stop. The excuse was first removed altogether, and that was wrong: in seed 409379 a leader found damage 20 ms before the deadline. |
| `4f3fe0a` 1: any key of such an id | Only one taken since the healing. It is looked at again when its own five seconds end. |
| `4f3fe0a` 2: every shard of a store | Only the shards that the id touches. |
| `4f3fe0a` 3: groups that kept their leader | Only a group that has none, and needs an operator. |
| `4f3fe0a` 4: all the keys of whoever queues | Only the wait itself, only in a throttled run, and for five seconds. |
| `4caf6c5` the 400 ms | Who is excused, and until when, is settled at the deadline. |
| `8a03152` the operator | Unchanged: [nobody else can know](one-lost-and-one-rebooted.md). |

Three changes are not purely tightenings. A key that is first taken *after* the deadline, by an id
that was left over, must be free ten seconds after the healing; before, it had to be free when the
earliest excused key was. A replica may report that it is `copying` without the simulator having harmed
its disk, since any that the log has left behind now does. And the planted mistakes
`probing-after-a-snapshot` and `unbounded-backlog-for-dead-peer` moved with the code that they break.

## An independent check of the changes for one forced write

By a reviewer who wrote neither the protocol nor these changes (`e85a2c5`, `4da6172`).

| change | was the test wrong? | as strict as the promise allows? |
|---|---|---|
| A shard is excused while its new leader awaits a group that is excused | Yes, for this design | Yes, but **the product promises less than it did** |
| The story of the bad frame waits 500 ms after each commit | Yes | **Not quite**; tightened |
| The growth test runs for 18 and 144 seconds, not 6 and 48 | Yes | Yes, and stricter |

**The excuse.** The promise is of outcomes and free keys, given a coordinator majority. The excuse
touches neither: it needs the shard to hold no keys and to await only groups that are already excused,
outcomes are still demanded, and the shard has five seconds once the group is back. What goes is a new
commit on that shard through a healthy decision group, which the old protocol gave. That is a real loss,
and is now in the guarantees. The excuse takes the shard's own word, so a script now shows the limit
from outside: the shard answers nothing, its ids get outcomes, and other shards commit.

**The bad frame.** While a feed has the commit, the shard can rightly serve without the frame, so the
story had to wait. But a fixed wait assumes what it should show. It now waits until the feeds are
empty, and checks that it has damaged exactly two copies.

**Growth.** The short run must reach the steady state, or the comparison measures warming up. The
ratio and the limit are as they were. A steady leak passes if it is under 1/108 of the base a second,
where it was 1/36. Every planted leak is still caught.

**What the changes missed.** Only two scripts failed, but many more had gone slack. A commit no longer
needs a shard's disks or followers, so the stories of stalled leaders, failed syncs, restarts and hollow
replicas could pass without the shard logging anything. A script's commit now lasts until it is logged,
within the same five seconds.

## An independent check of the later changes

By a reviewer who wrote none of them. None can hide a lost, torn or misordered commit.

| change | was the test wrong? | as strict as the promise allows? |
|---|---|---|
| `8af089f` a leader that stops on damage just before the deadline | Yes: that is a new fault. Replayed, seed 409379 has one 20 ms before it | **No**; tightened. Only a leader was due five seconds after the stop. Outcomes, keys and a commit had five more from the end of the first demand |
| `79c37f6` a key first taken after the deadline has until 10 s | Yes: it was held to another key's clock | Yes. That is less than its own five seconds |
| `be44196` `copying` is accepted on an unharmed disk; two plants moved | Yes: it is now a normal state | Yes. A harmed disk still counts until it has a table, and every replica must end sound |
| `6e20550`, `9bda502` the hollow leader's script | Yes: it no longer caught its plant | **Nearly.** It now checks that the commit did stay in its feed |
| `8fbff1d` stories retold | Yes: a check no longer survives its leader | **Nearly.** The story of that check looked at neither outcome. Both are now demanded |
| `8223151` bounded feeds, and stories of losses | Only additions | **Nearly.** A bound of 64 KiB was tested against 1 MiB, and is now against 192 KiB |
| `a642acd` four plants replaced | Yes: they broke code that is gone | Yes. Each has a successor |
| `06abb22` three stories made to bite | Yes | **Nearly.** The repeated stage request had lost its check that the commit was logged, and has it again. `unbounded-feed` rightly moved: with it planted, the growth test had not ended after four minutes |
| `ac96eb0` real processes wait for the shards to log | Yes: equal replicas could all lack the last commits | Yes, and stricter |

No known seed reaches the tighter demand: 20,000 passed without one. It was tried in a scratch copy that
crashed a shard's leader a millisecond before the deadline, and was met all 557 times. (Three of those 500
seeds failed before reaching it, apparently because the scratch copy had stopped watching the keys.)

**Compression weakened three tests without touching them**, since their large values were one word
repeated. The chaos run's ballast and the story of the feeds' size now use noise, and pass.
`crates/cli/tests/cluster/large.rs` does not yet, so its snapshot is small. With noise it failed in two
runs of ten. In the one that was examined, its 3.6 MB commits outran the shard before any fault, and one
was refused as busy.

It also showed a bug. The script for cold damage began to fail, and was right: a repaired replica removed
its damaged files without syncing the directory, and had relied on its next segment to do that.

## The two corrections after `92f2eb6`

An independent check of `70b4572`, by a reviewer who wrote neither it nor the system. The records and
logs of [both failed runs](../testing/independent/README.md#earlier-rounds) were read afresh.
Nothing was run again. Neither change can hide a lost, torn or misordered commit.

| change | was the test wrong? | as strict as the promise allows? |
|---|---|---|
| `locks_in_time` dates a stranded id's lock from the last list without it | Yes | Yes |
| `block_takeover` waits until leadership has returned | Yes, by the letter of the guarantees. But it found a real weakness | **No** |

**The locks.** The promise is about keys that are held, and the checker counted time in which none
were. All 16 ids went to one coordinator, which answered 816 calls with 504 and served none. Of the 76
lists of locks from that time, 71 were complete, none had a silent shard, none had any of those ids,
and no lock in them was older than 20 ms. Each id was then listed once, 9 ms old. The new date needs a
complete list without the id, is never later than the lock's own age implies, and stops moving once
the id has been listed or its coordinator serves anyone. So only time that is shown to be free of the
lock is excused. At least seven of those ids committed, 6 to 13 s after their 504. The API allows that.

**The takeover.** The logs show 15 of the 16 orders shards handing back to their preferred replicas
within 140 ms of the fault's start, and every later commit to that store was `unavailable` for 7 s.
They changed leader, so the documented limit covers them, and the brief allows refusals while machines
are cut off. The check wrongly assumed that a shard keeps its leader if it is not killed.

But the system chose that handover, and the old leaders could have gone on serving. It has a guard
against just this (`hold_on`), which acts only once the loss has been noticed. And the correction does
not mend the assumption: it changes the fault's timing to avoid the case, and the seed was then run
again. The checker is as strict as before for the shards that it meets, but it no longer meets one
that is led by a stand-in or is due to hand back. So it cannot show that the guard works.

To be as strict: also make the fault without the wait, probe each spared shard by itself, and demand
commits of every one whose leader did not change. The guarantees should say that a routine handover
counts as a change of leader, so that a shard can stop with none of its nodes failing. **Neither was
done at the time of this review.**

## The second replacement for `block_takeover`

`426adf7` was read by someone who did not write it, and not run again. The fault has its first timing.
Each shard that keeps its leader must commit throughout, and every shard within five seconds of the
healing, which is what the documents promise. It is looser in one place: a handover in the last tenth of a
second before the fault is excused as if it came during it. It demands less than the first version did,
because a shard that hands back as the fault begins may stop. That weakness of the system remains.

## Halting, and the catalog's fences

An independent review of `bfbbf96..e4563a5`, by someone who wrote none of it. No change can hide a lost,
torn or misordered commit.

| change | was the test wrong? | as strict? |
|---|---|---|
| A shard on old disks must halt, and is then vouched for | Made so: the system no longer goes on unasked | **No**; restored. It had 5 s to get past its fence, and was given up to 7. It has 5 again |
| A commit that fails its replay halts every leader | Yes: it demanded that a commit be dropped | **No**; restored. An election had 2 s, and was given up to 7. Each of three has 2 again. It also shows that the feed keeps the commit |
| Both: a halted shard serves nobody | New | **Nearly.** A refusal such as "taken" would have passed, and no longer does |
| `a_shard_follows_a_feed_that_has_gone_back` uses a term twice | Made so: its old story now ends in a halt | Yes. It keeps every demand and adds the alarm. The old story is `a_shard_halts_when_a_decision_group_has_forgotten_its_commits` |
| `faults.rs`, `traitor.rs` | No: only shared helpers, and a message's new shape | Yes. The traitor now forges a reminder to the catalog too |
| Four planted mistakes | They broke code that has moved or gone | Yes: the same mistakes, and the same tests |
| A shard that awaits a stuck catalog is excused, with no edit to the test | Made so | Yes, but **the product promises a little less** |

**The excuse.** A stuck catalog already excused every new commit. Outcomes are still demanded, and the shard must
hold no keys. What goes is a read at an earlier snapshot during that wait, and the use of a shard whose new leader
reaches the decision groups but, even through its followers, no replica of the catalog. Refusals are allowed while
machines are cut off. A script now shows from outside that outcomes can be had meanwhile.

**One test had gone slack untouched.** `stage-in-any-term` was no longer caught: the repeated request in its story
is now turned away for a second reason, its feed's end. That story stays, and another brings the copy
before the commit is logged, when only the term can tell. Two more were tightened. `replay-confirms-reads` was caught
only if a follower won an election, which its story now demands. And `catalog-not-fenced` merely made its script lose track;
now the stale read catches it.

**The protocol.** No wrong read was found. Two scripts showed a healthy shard
[changing leader for nothing](a-whole-group-on-old-disks.md), which is fixed. Two things were found only on paper, and remain:

- A deposed leader that wakes in the middle of its takeover can halt, and raise the alarm until it steps down. It must
  ask a replica that has just restored a checkpoint from before its successor's fence. The shard is not affected.
- A partly cut-off leader may give way to a follower without knowing whether that one reaches the catalog.

**`leaders_return`**, a new check in `testing/independent`, was read before it was final. It first gave a preferred leader
10 s, and failed when one that had given way as the whole cluster started stayed away for 30. The brief promises no time, but
the operations page said two seconds after a restart, so the check was right and the page has since been narrowed. The needless
handover was [dealt with later](partly-cut-off.md). Two seconds after a single restart is stricter than before. Otherwise it allowed 60 s, which was looser than
the page's 30 and 2, and now allows 33. `true_staleness` was briefly weakened (`2694183`); then the system was fixed (`49dee48`)
and the check restored (`8193ea5`).

## A fresh lock at the deadline

An independent review of the change to `judge` in `bd27843`, by someone who wrote neither it nor the system.

| change | was the test wrong? | as strict as the promise allows? |
|---|---|---|
| In a throttled run, a left-over id's fresh lock has 400 ms | Yes | **No**; tightened |

**The failure.** Seed 40791533767 on `fe81bdb` was healed at 2.325 s. A request that was sent before then sat in a clogged link
until 4.959 s, and the network's copy of it came at 7.317 s, 8 ms before the deadline. The demand, with its queue of 3, had not
yet asked about that id, which held no keys until then. The lock was 2 ms old when it was judged. Left to run, the attempt
committed unprompted and freed it after 35 ms. The promise is about locks in doubt, and this was not one. With only the test
changed, `fe81bdb` goes through the same trace up to the deadline and passes, with the tightening too.

**The tightening.** The excuse did not ask whether any such copy could have come, so it also covered an id that the system itself
kept starting again. It now ends 250 ms after the last message from before the healing, and a run without so late a message is judged
as it first was. The time is 250 ms, not 400: 100 because keys are dated by polls, and 150 for the attempt. In a scratch copy, a
write to every shard of a recovered cluster had freed its keys within 116 ms of being sent, 884 times in 887. The other three took
over 400 ms. In the two that were examined, a coordinator still took a shard's former leader for its leader. That is not excused.

No script reaches this excuse. The seed still does on `bd27843`, but will drift.

The script for a leader whose disk stays slow could not fail at first: at 400 ms the disk counted as stalled, and
the planted `slow-leader-stays` was missed. It now runs at 200 ms as well. An independent review found that stricter.

## The checker that overloaded itself

On `e21d002` the independent check stopped because a restarted node gave no answer for 60 s. A second process then asked the
same nodes during the same fault:

| checker | machine | it saw all 108 restarted nodes within | the second process did within |
|---|---|--:|--:|
| as it was | quiet | 20.9 s | 4.1 s |
| as it was | 80 busy loops | **never: the failure again** | 6.9 s, and 5,511 answers to 5,511 questions afterwards |
| repaired | 80 busy loops | 2.3 s | 2.4 s |

So the test was wrong. TLS handshakes after timeouts saturated its one thread, and starting nodes by copying its process stalled it
for up to 2.8 s. Each change below was reviewed by someone who wrote neither it nor the system.

| change | as strict? |
|---|---|
| `bed854e`, `951a92e`: nodes are started without a copy, and TLS is done in other processes | Yes. No timeout, rate or seed changed, and the extra hop counts against the cluster. |
| `8e9e4d6`, `8d42c9d`, `793a6af`, `1970af5`: overflow, `stale` with a limit, digests of secure nodes, a decision group on old disks | They add. The last reorders one new suite's faults. |
| `d023ff3`: new faults, after the old ones in one run | **No.** They wipe two replicas in three, which hid any divergence from the digests at the end. `68923e1` gives them runs of their own. |
| `1bc1dce`: starvation as one more kind of fault in the simulator | **No.** It changed the other faults of every seed. With dice of its own it could still cut another pause short, as a further review found. It now leaves those alone. |
| `415313a`: two new scripts' pauses cut from 200 to 120 ms | **In part.** One had covered something at 200 ms. Both now run at both. |
| `c54e1ac`: a new script holds more, and for longer | Stricter. It had missed its planted bug. |

The repaired check then found two faults in the system: [starved leaders](a-starved-leader.md), and
[a new leader that gave way for nothing](partly-cut-off.md). Both were fixed there, and the failing runs repeated unchanged.

## A takeover after the deadline

Seed 403066596728 failed on `d891d09`, one in 100,000. The catalog had one lost disk and two reboots, so it waited for an
operator, which the check excuses. Two seconds *after* the deadline, while the check was still asking about leftovers, a shard's
leader found damage and stopped. Its successor awaited only the catalog, as [documented](../docs/guarantees.md#what-failures-cost). The
check excused such a shard only if it was already waiting at the deadline.

An independent review agreed from the trace that the test was wrong, and found the correction too wide: it would also have
excused a shard that awaited a group which had since recovered. It now needs a group that still waits for an operator, as the review
proposed. The shard has its five seconds once the operator has acted. No script reaches this excuse, and the seed will drift.

The same reviews found that a node paused by starvation could miss an order to drain, and was not seen to lead when faults were
aimed. It is now woken before each strike, and when the storm ends.

## A hand-back at the deadline

Seed 733001800219 failed on `bd8a76d`, one in 56,300. One shard waited for an operator, so the check ran until its deadline, and
at that instant another shard was between two leaders: it was being handed back to its preferred one, having served for 4.9 s.
The check now accepts that if the shard held no overdue keys at the last poll, and its preferred leader serves within 300 ms of it.
An independent review agreed, from the code, and found that such a shard's keys would have lost their own five-second limit. That was
put right. Keys taken in the last 100 ms before the handover are seen only by the later check, and no script reaches this excuse.

## Three mistakes of the independent check on a busy machine

A run on `ef3fc05` failed the five seconds twice. The check pauses whole shards to copy their disks, and counted that as connected, which had
not mattered until a copy took 6 s. It now marks an outage for just that span. And a lock that was 41 ms old was dated 8.6 s back, to a
send of its id that had been answered 503, though complete lists of locks lacked it in between. Such a send no longer dates a lock once the id has been sent again.
On `deac78f`, the last reading of all data met the new limit of 4 MiB from one shard. It now asks for three pages at a time, instead of a hundred.

An independent review agreed with all three, from the code. The two records were judged again and had no violation, but no suite has been run afresh since.

## A flipped bit forgotten, and a stall found late

Seeds 736001301223 and 737001700934 failed because a node stopped on damage that the simulator denied having caused. It had caused it. A removed file
counts as damaged while it is open, but a power loss emptied the list by which that is known. We first blamed syncs for clearing the mark of a
flipped bit, and correcting that changed nothing. The list now outlives a power loss.

In seed 735001200610 an idle shard's leader was kept on a stalled disk, noticed only after the deadline, and handed over. Its heir needed a decision group
that waited for the operator, and the simulator's operator waited for the shard. Such a shard is now treated as one whose leader
stops on damage after the deadline: it has its five seconds once the operator has acted. No script reaches this excuse.

## An outside audit of every change to a test

An outside audit read every change to a test, checker or benchmark from `b30e4a1` to `00268e9`, and reproduced what it could. **It found no
faked gain and no hidden weakening.** But it found that the five seconds were broken under load, and that CI did not look for that. It also found
this page incomplete. Fourteen changes were said to have been reviewed, and this page and [one other](limits-in-the-simulator.md#wrong-guesses-about-the-test) record eight.

**These changes have no recorded review from before they were made.** The audit, afterwards, is the only review on record.

| change | was it on this page? | the audit's finding |
|---|---|---|
| `7f6ee31`: the growth test measures memory at another instant, and runs for 152 s | No | Legitimate. The old test fails on the newer code (94 to 270 KB), but was wrong: memory was 81 to 84 KB at eight lengths of run from 18 to 300 s. |
| `b888fb1`: the test of a swamped leader has another load, and a slowdown of 30 for 200 | No | Legitimate. Its first version passes on `b888fb1` and on `00268e9`. |
| `7f29749`: a flipped bit outlives a power loss | [Yes](#a-flipped-bit-forgotten-and-a-stall-found-late), with no review | Legitimate, from reading it. The simulator was wrong. |
| `7f29749`: a stall that is found after the deadline is excused | The same | **A small weakening.** It only extends the wait for an operator. Seed 735001200610 fails without it, and none of 3,999 fresh runs needed it. |
| `1ccc05b`: CI runs `rush` on 30 fixed seeds only | No, but the testing page said so | **A weakening that hid a breach.** Five of 800 fresh runs failed. The 30 were not hand-picked, but would pass by luck four times in five. |
| Seeds that still failed were left out of `regressions.txt` | No, but the journal named them | **A weakening that hid a breach.** The file claimed every seed that ever failed, and lacked 15, of which at least five still failed. Its test ran neither `slog` nor `rush`. |
| The independent check failed under load, and was repeated on `801a3fe` without the load | No, but the guarantees said so | **A weakening.** That code had no check under load. |
| `23e2338`: `disk_full` is an accepted answer, and no node may exit | No | Legitimate, and stricter. |
| `1d45230`, `6336ebd`: a debug assertion is not metered; CI runs the simulator beside the lints | No | Legitimate. CI still fails if the simulator does. |
| Seven unit tests removed, a script renamed, a few constants moved | No | Legitimate. They went with the code that they tested, and the script demands more. |
| The benchmark's new rule on old locks | No | **Weaker than the promise.** It was off for the whole cluster while any node was dead or copying. |

Of the changes that had been reviewed:

| change | the audit's finding |
|---|---|
| `0a4916a`: a hand-back at the deadline is excused | **A small weakening.** None of 3,999 runs needed it, and its own seed now passed without it. |
| `1ccc05b`: `rush` has shorter queues, and a wider bound on a turn | Legitimate. With full queues 4 of the same 800 runs fail, against 5. The bound was not tested. |
| `cfefd0e`: three corrections of the independent check | Legitimate. |
| Older: a group that waits for an operator is excused | It breaks the promise as first worded, in 268 of 3,999 runs. It was no commoner than on `b30e4a1`. |
| Older: tiny queues leave ids over | No breach seen. It applied to 65 of 3,999 runs, whose check then went on for up to 38 s. |

The history checker, the chaos run and the planted bugs had become stricter, and the benchmark's figures meant what they had before.

## The generator's cores, its sleeping buyers, and the rule on old locks

The benchmark changed in three ways: see [fencing the generator](fencing-the-generator.md). An independent review, from the code, found it as strict.
Waits still run from the intended time to the same 10 s, a call that the servers drop is now sent again less often and so is less well hidden, and the new excuse for an
old lock is a subset of the old one. It also found that the generator would have kept nice -10 beside PostgreSQL alone, which favoured us. That was put right.

## Lanes for copies and for removing files

The lane for checkpoints was [split in three](giving-room-back.md). Wherever a random fault stalled it, all three are now stalled, with the same draws, and so in two
scripts about copies. The simulated disk now counts a removed file for as long as it is open. An independent review, from the code, found the second of those
scripts, which would have become weaker without a change to its text, and found the rest as strict. No random fault stalls one of the three alone.

## Two scripts that relied on a wrong hand-back, and sick leaders in the chaos run

`a_shard_leader_refuses_nothing` and `a_decision_leader_that_has_just_got_its_group_back_is_given_time_to_be_answered` each waited for a group
to be handed back to a node that reached no store. That was [a defect](majorities-that-did-not-serve.md), so they now time out. In the first the
others are now drained, and in the second the node is elected. An independent review, from the code, found them as strict, provided that
`fence-forgotten`, `deposed-leader-refuses` and `new-leader-gives-way` were still caught by them. All three are.

The chaos run now has a sick leader before one round in five. The same review found that a pure addition, and noted that an era of fixed length
now holds somewhat fewer ordinary rounds.

## The simulator's request queue

On slow machines, the simulator's model of the server's request queue was a stale copy. It gave a turn 4,096 requests, though `b5eb0ff` had cut the
server to 1,024, and it let resolves queue without bound and without ageing, which the server cannot do. It now has the server's numbers and rules.
An independent review, from the code and by running eight seeds, agreed that the old model was wrong, and approved the change on condition that this is said:

**The new model is lighter on the node's thread, and `rush` seed 812000000273 passes because of this change as well as [the fix](forwarding.md).** Of the 133 hardest runs,
the old model had 22 late without the fix and 6 with it. The new one has 12 without, and none with. It still catches the defect: without the fix, seven
seeds of `regressions.txt` are late, by 1 to 21 s (30716, 900555, 812000000273, 812000000529, 5000000900510, 5000000900939 and 5000000902505).

The same review covered three more changes.

- Links of unequal length only add to the test, and stay within the old maximum. But half of the old regression seeds now take another course.
- A run that is late goes on. The verdict at the deadline is the same, and more is checked afterwards.
- Each seed in `regressions.txt` names its stories, and none has lost one. `storm` 735000101882, which no test ran before, is listed as late: it must
  recover within 15 s of the deadline, with a clean history. That loosens nothing, but it is an open breach of the five seconds.

## A unit test that demanded a defect

A test of the placement policy demanded that a leader which waits 900 ms never moves to a follower on a crowded machine. That
[broke the five seconds](a-late-leader.md). It now demands a move in four rounds, and `idle-follower-looks-quick` needs one edit for two. An independent review, from the
code, found it as strict, provided that this planted bug was still caught. It asked for a count of needless handovers on crowded real cores: in runs
far beyond what the cores could carry, the old policy made none in two runs, and the new one three in seven.

## Three cores for the search's generator

Fenced onto one of a run's four cores, the generator could not offer the bursts. A run now has three for it, and still three for the nodes. An independent review, from the
code, found the search as strict: the workloads and pass marks are the same, and more of the stated load arrives. Results from before and after cannot be compared.


## Three round trips

Each was reviewed by somebody who had not written it, by reading.

| change | why | review |
|---|---|---|
| The test that two kinds of wave take turns is gone, and an abort's urgency is `Soon`, not `Now` | There is one kind of wave now. | As strict. The reviewer asked for undo's latency to be reported beside the gain, since an abort may now wait for a wave. |
| Three planted bugs were adapted to the new commit path | The code that they edit had changed. | They still plant their bugs. The same review [found an anomaly](timestamps-beside-the-votes.md) in the new code. |
| A finish says whether it is urgent, and the test of waves follows | Only aborts that free a guarded key go early. | As strict. The reviewer asked for a test of which aborts are marked, which was added. |
| The generator has the first cores, not the last | [The disk's interrupt](fencing-the-generator.md) is on the last. | Every role keeps its number of cores, and the interrupt now falls on the servers. |

## Two bad disks of five

The model of rejoining follows [the new rule](majorities-that-did-not-serve.md#two-bad-disks-of-five), and lets a second disk go bad at more times. An independent review, by reading and by running
most cases, found it as strict: no check or bound changed. It asked that the case of progress be seen to hold, and that the guarantees name the cases that lose a commit. Both were done.
Three planted bugs about late leaders and large entries were adapted to renamed code. A review by reading found that they plant the same bugs, and each is still caught.

## Two false alarms, and a trace that changed the run

Each was reviewed by somebody who had not written it, by reading. Both seeds were replayed on the code on which they had failed, with the old check and the new.

| change | why | review |
|---|---|---|
| A shard's thread counts as busy if it had work before the inspection's turn, or after it | In `slog` seed 914772331436 a shard was called idle while it answered one read after another. A status is taken before its turn's work, and at three inspections running that turn finished the read. | The old check was wrong. A shard that is stuck has no work on either side, and still fails. |
| After the five seconds, a shard may be without a leader for 300 ms while a node that was kept broken hands it to one that is well | In `rush` seed 5218796619431 a leader whose syncs took about 100 ms, just at the policy's margin, served for 5.4 s and then gave way. The checker looked during the handover. | **This is one more excuse.** It hides no breach: outcomes and a new commit are judged first, that leader must have been seen serving with no old lock since the deadline, and locks are checked straight afterwards. |
| A trace prints the status that each inspection has anyway | It used to ask the nodes when a wait ran out. A question costs a turn, so seed 914772331436 passed with `--trace` and failed without. | Runs without a trace are unchanged. |
| No seed may be listed as late | The only one [is fixed](leaving-by-a-hollow-follower.md). | Stricter. |

## The independent check's lists of locks, and short-lived versions

Both were corrected by the check's author, and reviewed by somebody else, by reading and by running the check's own tests.

| change | why | review |
|---|---|---|
| Every tenth list of locks asks for 1,000, not 30 | Only a complete list proves that an id holds nothing. With every list cut short, a fresh lock was dated from an earlier send, at 5.44 s. | As strict: the rule of proof and the 5 s are the same, and more locks are judged. The reviewer asked for a doctored record with a full list of 1,000, which was added. |
| The clients at the limits read `versions_s` from the cluster file | They assumed 60 s on a cluster that kept 2, and called a true `conflict` false. | The same with the default. A run with 2 s says little about false conflicts, so the reported runs use the default. |

## Two cluster tests that failed after the new commit path

Each change was reviewed by somebody who had not written it, by reading.

| change | why | review |
|---|---|---|
| Refused buyers cost the other stores no message only after each decision group has seen three | [Branches now go at once](prepare-at-once.md) until a race is noticed. Of a sudden 200, 48 reached the other stores. | **A narrower demand**, and as strict as the design allows. The 200 must still send exactly none, nobody may cause a write, and a scripted test bounds the sudden race. |
| Those buyers now have a new order, and do not repeat the first sale's | The workload was changed after a failure. The order was refused as well as the seat, and only the first refusal of a transaction counts, so sometimes the orders went first. | Legitimate: either store may then go first, and the new input has more to undo. Where two stores both refuse, learning can take five refusals and not three. |
| Filling a disk measures the free room again after `ENOSPC` | The node wrote between the test's measurement and its `fallocate`. | A race in the harness. No demand changed. |

## A copy that an archive made unnecessary

Reviewed by somebody who had not written the change, by reading.

| change | why | review |
|---|---|---|
| The script for a copy on a disk without room for two tables fills its peers to 82%, and then to 80% again | The peers [archived what the replica missed](catching-up-from-the-log.md), so it became sound without the copy that the script demands. At 82% they give their archives up. | As strict: the same situation, checks and time limit. The reviewer asked that the old workload be kept as a test of catching up from an archive on a tight disk, and it is. |

## A shard that waits for the disk is not idle

| change | why | review |
|---|---|---|
| The simulator's check of idleness excuses a shard while its node has a fetch under way | It knew only of work for the thread and the log. In the new `cold` story, seeds 11, 41, 466, 500 and 527 failed it while [blocks were being fetched](cold-reads.md). | By an independent reader. As strict in every other story, since none has a fetch. It cannot see a request that fetches for ever: only the deadlines of the last reads can, and they caught seed 527. The reviewer asked for that to be planted, as `read-starts-again-after-a-miss`. |

## The client's gate, and two changes that had missed their review

| change | why | review |
|---|---|---|
| The unit tests of the client's gate are deleted, and three of its driver's and routes' tests are adapted | The gate [is gone](a-window-for-each-client.md). | At first rejected: the old tests had held three properties that the new code broke. Starved old calls and impatient callers were fixed, with new tests. **One is given up:** a round trip of 360 ms now holds calls back, and the new test stops at 200. Nor is it still tested that an outage leaves little to resend. |
| The simulator has sick leaders (`be94be1`), and a script and six seeds for the queue of removals (`3b03cca`) | They landed unreviewed. | Approved afterwards, as pure additions. The script was seen to fail with its fix reverted. Random seeds end a sickness when they heal, so only scripts and the chaos run demand the five seconds during one. |
| Admission's unit test of an overloaded shard lets 3 s pass, not 1 s, before it demands a short queue | The rule that shortened it sooner [made a real fault test fail](a-window-for-each-client.md), and was removed. | Approved as **a deliberate narrowing**, on condition that the simulator's overload scripts, `rush` and two planted bugs pass unchanged. The first 3 s are now bounded too. |
| The test of overloaded windows demands 90% of an equal share, not exactly equal ones | Exactness came from a formula that starved clients. | Approved. The reviewer asked for a client that joins late, which was added. |
| Two tests of expiry expect one tick more | `rush` seed 5054835123842 made an id expire early, and the estimate is now more cautious. | As strict. |


## A shard that waited for a merge

Reviewed by somebody who had not written the change, by reading the code and the trace.

| change | why | review |
|---|---|---|
| While a shard's merges are so far behind that writes are held back, each finished step counts as progress | In `limits` seed 838240994864, on `11ef4ae`, a leader was called idle while it finished a step every 100 ms. | The old check was wrong. A first version excused any activity of the merge, log or cleanup lanes, and was **rejected**: it would have hidden a defect that this check once found. This one is the reviewer's. A merge that makes no step for 800 ms still fails, and the wait is listed among the known shortfalls. |

## Making up an outage more slowly

| change | why | review |
|---|---|---|
| Two unit tests of expiry allow a hundred periods to make up an outage, not two | To make up any lag at once [is the defect](outcomes-after-an-outage.md): it cannot be told from a clock and ids that are ahead together. | Approved as a narrowing, with the same outage and end values. The reviewer asked for an exact value midway, which was added. |

## A coordinator that is cut off from the leader

| change | why | review |
|---|---|---|
| Under load, the check does not ask a coordinator twice running if the simulator has cut it from one that the others reach | In `rush` seed 579352271803 it drew such a coordinator ten times for three ids, and was 100 ms late. The other coordinator answered at once. | **One more excuse.** A first version, which always changed coordinator, was rejected: it would have hidden a healthy one that never answers. This is the reviewer's form. |
| That excuse is removed | [Messages now go round the cut](nobody-relays.md). | Stricter: the check is as it first was. |

## The test of an old lock set its scene only once

`status_does_not_call_a_shard_sound_while_it_has_an_old_lock` failed in one run of four on a crowded machine. It needs a lock that nobody is left to end,
but the coordinators may turn the checkout away or give it up before the test stops them. It now pauses them instead of killing them, and sets the scene
again if every replica of the shard says that it holds no lock. While there is a lock, it demands the same report within the same time.

`status` now exits with 3 while a group cannot serve. `LocalCluster::run` and the Python tests' harness accept that code from `status` alone, and still read its report.
An independent check read both changes, and found them as strict: a `status` that hides a lock still fails.

## A planted bug that was no longer caught

Reading ahead had made the scan of `a_long_read_ends_though_its_first_blocks_are_evicted_before_its_last_are_read` so quick that it ended even with
`read-starts-again-after-a-miss` planted. That test stays as it is. The planted bug now names a second one, with a longer scan on a slower disk, which catches it.

An independent check read the change, and found that it only adds a test.

## Old disks

| change | why | review |
|---|---|---|
| The two tests in which four of five resume unaided are expected to fail | [No safe rule can pass them](four-of-five-stuck.md). They demand what they did, and each has a twin that vouches. | An independent check found it sound. |
| `a_roll_call_waits_for_a_shard_only_briefly_and_still_hears_it_later` is replaced | It demanded a commit from a group that had been restored from a backup while a shard was down, which is [the bug](restored-group-answers-too-soon.md). One test now demands the wait after a reboot, one the brief wait after a restart, and one that a shard is still heard after the wait was ended by hand. | An independent check found it sound. |
| `counts_no_forgotten_acknowledgment` keeps the entry from the third replica by cutting its link, and not by stalling its log | A replica now rejoins only once those that answer have logged [its new generation](replaced-machine-returns.md), so it could not while that log was stalled. For the same reason an acknowledgment can no longer wait for its sync while the last answer leaves, so the planted bug `news-older-than-the-sync` could do no harm and is removed. The assertion is unchanged. | An independent check found it sound. |
| The expected failure `a_sick_leader_is_replaced_though_its_followers_are_very_far_apart` accepts a commit that is late, as well as none | Both are the same miss, and which comes depends on the dice. | An independent check found it sound. |
| The expected failure `an_old_outcome_can_be_had_though_the_leaders_disk_is_slow_to_read` also tries reads of 3 s | With another layout of the table it needs only two reads, and at 2 s each it passed though the bug is open. | An independent check found it sound. |

## True reasons, and a majority's date

| change | why | as strict? |
|---|---|---|
| The checker of refusals demands one instant for a failure and all the reads, in real-time order, and for a `conflict` an instant at which a read differs | It let each read be good at its own instant, and took any write to a read's keys for a conflict. [Both](blamed-on-a-stale-read.md) [hid](conflict-before-finish.md) wrong answers. | Stricter. Three bad histories that it used to pass show it. |
| A read without a snapshot may never get 410 | [That was a defect](fresh-read-expires.md). | Stricter. |
| The two tests of expiry that were [eased](#making-up-an-outage-more-slowly) are as they first were | [A majority's date](fast-clock-expires-outcomes.md) removes the reason. | Stricter. |
| `a_period_in_which_the_clock_and_every_id_are_wrong_locks_nobody_out` is replaced | A tick no longer carries one clock, but a majority's bounds. | For one wrong clock it is stricter: a hundred periods, not one and a half, and nothing may expire early at all. A new script covers all the clocks and ids jumping ahead, for ten periods. If the coordinators also restart meanwhile, the old code survived about three periods, and the new survives one. |
| The planted `horizon-revives-ids` is caught by a new script, in which all the clocks jump back | One clock no longer reaches that code. | The old script stays. |
| Four planted bugs follow renamed code | | They plant the same bugs. |

An independent check read these, but not the planted bugs. It found the checkers stricter, and the replaced test stricter for a minority of clocks but **weaker where most clocks and all ids are wrong**. The script for that case was added in answer, and has had no review.
The old test has since been put back, and [the code mended](outcomes-after-an-outage.md). It now also begins at every point of a period and after quiet spells, and lets nothing expire early. An independent check found it stricter.

## A script that needed a commit after the last checkpoint

`a_copy_hurries_the_checkpoint_that_it_needs_and_waits_for_no_other` makes one commit so that the copy will need a new checkpoint. After an unrelated change
had shifted the dice, that commit brought on a checkpoint itself. The copy then rightly needed none, and the script failed for want of an urgent one. It now makes a
second commit in that case. Its demands and their limits are the same.

An independent check read the change, and found it sound: a second unlucky commit would fail the test, not pass it.

## The last copy, and full disks

| change | why | as strict? |
|---|---|---|
| `a_pass_ends_although_runs_are_added_faster_than_they_are_read` expects the identity and a segment too | [A pass now reads those](log-is-never-scrubbed.md). | It demands the same order of runs and the same age, with segments being added as well. |
| The simulator flips no bit in the file `ballast` | [The file holds nothing](damage-on-a-full-disk-hangs.md), so the fault would be wasted. | It flips as many bits, in the same files as before. |
| The tests in `full_disks.rs` fail if they cannot mount and `LEDGERLINE_REQUIRE_TOOLS` is set | They passed without running. | Stricter. |

An independent check read these changes, and found them sound.

## `only_the_unfinished_message_of_a_stream_counts_however_the_stream_is_cut`

It read a private counter of a meter that no longer exists. It now sends the same kind of stream, cut in every way, through the whole reader. It demands each whole message, and
that the budget is charged for exactly the unfinished one, beyond the 2 KiB that are free.

An independent check read the change, and found it sound.

## Receipts were taken out

[They were less safe than believing the shard](lying-store-halts-decisions.md). `a_claim_without_the_groups_own_receipt_halts_nothing` is now an expected failure, with the same lie and no receipt.
The test of a true receipt, and the planted bug that ignored one, went with the code. The test of a group that is formed anew demands what it did, and a new one adds resumed machines.

An independent check read these changes, and found them sound. They ask less only in that the undone fix is no longer demanded.

## Reads that stall

| change | why | as strict? |
|---|---|---|
| The simulator's stalled disks stall `Lane::Fetch` too, wherever they stall merges | [A disk that hangs does not go on reading](stalled-reads-keep-leader.md). | Stricter. The dice are the same. |
| `an_old_outcome_can_be_had_though_the_leaders_disk_is_slow_to_read` and `a_starved_leader_hands_over_though_it_was_elected_a_moment_ago` are no longer expected to fail | Their bugs are fixed. | The demands and limits are the same. The second one's control is now its first step. |

An independent check read these changes, and found them sound.

## Three planted bugs that a second defence hid

Each was no longer caught once the code had a second defence against it. Their author saw all three caught after the change.

| planted bug | change |
|---|---|
| `merges-outrun-removals` | The same edit. It now names `room::removals_that_have_fallen_behind_catch_up_in_one_go`, which demands that only one merge runs while removals are stalled. |
| `accepted-loss-not-passed-on` | The same edit. It now names `replacing::a_table_from_before_an_accepted_loss_outlives_its_replacement_and_later_repairs`. |
| `follower-memtable-unbounded` | The same test. A second edit also removes the second check for a full memtable. |

An independent check read these changes, without running them, and found them sound: no test's demands changed. The third asks less in one point, since no planted bug now shows that the loss of
just one of the two checks would be noticed.

## A write that belonged to the sale before

`on_sale::refused_buyers_cost_no_store_a_write_and_after_three_the_other_stores_no_message` failed once in CI: each store had written 4 KiB a replica while buyers were refused.
The refusals had not caused that. A log that falls quiet gets one more frame 100 ms later, which [makes the marks durable](two-old-disks-of-five.md), and the test could take its first count before
the frame that followed its own first sale. It now waits until every replica's disk has every member's mark at the end of its log. Its demands, inputs and limits are unchanged.
With the 100 ms stretched to a second, and a pause after the first count, the old test failed three times of three with CI's figures, and the new one passed three of three.

More changes came of reading every test for such races. None of those tests had failed.

| test | change |
|---|---|
| `test_it_says_why_a_checkout_is_stuck` | It waits for the console to show the silent shard before it sends the checkout, which the coordinator gives up after 3.6 s. The assertions are the same. |
| `tests/test_known_issues.py` | It finds the verdict anywhere in a script's output, and ends a run after seven minutes. A run that timed out or was refused a namespace is skipped, as one that said `ERROR` already was. A script that crashes still fails. |
| `test_recorder` | It expects a slow recovery at the peak, so a cluster that is not back within the recorder's limit no longer fails it, nor do two checks of the data if the recorder says that it could read none. That asks less. Any other check of an answer still does. |
| The Python tests | The HTTP libraries are pinned, and the limit on open files is raised. |

An independent check found the cluster test and the console's as strict as before. It objected that a script which died without a traceback was skipped, and approved the mended version.
It also objected that `test_recorder` at first excused lost data in any late run. That was narrowed as it asked, and another check accepted it, and the later change that counts low sales as the bug showing. It noted that a run whose data could not be read at the end still excuses a lost row or unequal digests.

## A roll call's answers bear a nonce

| change | why | as strict? |
|---|---|---|
| The liar in `a_store_that_claims_commits_which_never_were_halts_no_other` answers each question, where it repeated one claim | [A claim without the question's nonce is now ignored](stale-answer-ends-roll-call.md), so the test would have passed with the bug still there. | The same claim and demand. It still fails, as expected. |
| `traitor.rs` and the `tangle` story's grudges know the new messages | They were surveys before. | The same. |

An independent check read these, and found them as strict.

## Clocks that give a suspended machine away

A node now [steps down when its wall clock jumps ahead](brief-snapshot-forgets-a-vote.md). The simulator's suspended machines woke with just such a jump, so tests of a leader that does not know it is deposed no longer had one.

| change | as strict? |
|---|---|
| Those scripts, the older ones in `gone_back.rs`, `tangle` and replaced machines use `resume_unaware`, by which the wall clock misses the pause too. | Their demands and timing are the same, and the node has no hint, as before. Random pauses still give one. |
| `a_snapshot_that_nobody_present_saw_go_further…` moved to `resumed.rs`, where receipts are modelled. | It is still expected to fail. The same history with a store that has heard from the machine is a new test, which passes. |
| The check for idle throttling forgets which branches were answered when a coordinator's machine is exchanged. | It blamed a machine that came back for a reply that had gone to its successor (`cold`, 5990413389239). It holds again from the next reply. |
| The hand-made peer in `taken_over.rs` sends a receipt, and skips notes. | Otherwise it would be told nothing, and pass for that reason. |

An independent check found these right and needed. It found the random runs weaker by one history, a replaced leader whose clocks both miss its pause, which was an expected failure until [it was fixed](#a-replaced-leader-is-back-in-the-random-seeds).

## A replaced leader is back in the random seeds

| change | why | as strict? |
|---|---|---|
| A replaced leader that had a write under way comes back at any time, and its clocks may miss the pause. | That case had been left out while it was open, and [is fixed](replaced-machine-returns.md#a-leader-that-was-stopped-in-mid-write). | Stricter. |
| `nor_does_one_whose_clocks_have_both_missed_the_pause` is no longer expected to fail, and shares its first steps with two new tests. | The same. | Its steps and its demand are the same. |
| The planted `paused-leader-counts-old-acknowledgments` takes out the new rule. | The old one is gone. | Three tests catch it. |
| The planted `lost-replica-lowers-its-floor` is replaced by `floor-lowered-on-two-answers`. | No test caught it, and it [does no harm](old-disks.md#the-rule). | The same test catches the new one. Four more are new. |
| The model of old disks claims a generation after the first round, has replicas that copy a table, and lets a replaced machine keep its count. A copy is not a bad disk until the other machine has written. | It asked in three rounds where the code asks in two, and could not show the replaced leader. | It allows more histories, and has a switch for each part. |

## Groups of up to twelve

| change | why | as strict? |
|---|---|---|
| The test of a group's sizes expects three, or five to twelve | [Those are now allowed](coordinator-majority-is-not-enough.md). | It checks the majority and the minority of each, and that no other size is accepted. |
| The tests of layouts name the shape `groups=4,...` where they named `brambleway`, and one expects "5" for "five" in a message | `brambleway` now has the groups that `init` gives. | The layouts and the demands are the same. |
| The expected failure for a majority of the coordinators has "with groups of five" in its name | It passes with groups of twelve, in a test of its own. | Its body is the same. |

An independent check read this, and found it as strict as before.

## Distant followers

The two tests of a sick leader among distant followers, one of them an expected failure, are now one in `sick.rs`. It has the same story, delays and limit, and four seeds
where they had one. The test that no distance brings elections goes on to round trips of 500 ms.

An independent check read this, and found it as strict as before.

## An administrator's `cancelled` is final

| change | why | as strict? |
|---|---|---|
| `an_administrator_cancels_an_id_for_no_other_application` is replaced by `an_administrator_who_names_the_wrong_application_stops_a_sale_that_has_yet_to_arrive` | It demanded that a sale commit after an administrator had been told `cancelled`, which is [the bug](admin-calls-a-sale-cancelled.md). | Its reason was that no other application may learn of the id. The new test demands that directly. The refusal after a commit is demanded by the test before it, which now catches `admin-sees-one-application`. |

An independent check agreed that the old test demanded the bug, and found the new one stricter.

## A node that was told to exit

`mishaps::a_cluster_file_that_cannot_work_is_refused_before_anything_changes` failed in three runs of three on crowded cores. It started nodes with `--exit-with-stdin` and no input, so a node could
exit with 0, as told, before it had printed its refusal. The input now stays open for a minute. The assertions are the same, and a node that wrongly starts still fails them.

An independent check read this, and found it as strict as before.

## A silent catalog aborts nothing

| change | why | as strict? |
|---|---|---|
| The test of `unavailable` in `reasons.rs` is split, and its half about a late timestamp demands "unknown" | It demanded a reason that [blames a store for the catalog's silence](reasons-wider-than-promised.md). | The same times. It now also demands that the keys are held until the deadline and freed after it, and that the same id can then commit. |
| `a_commit_whose_token_is_revoked_while_it_waits_for_a_vote_is_aborted` is now `..._takes_no_effect` | The same reason. | It demands "unknown", and then that `resolve` finds no commit. |

An independent check agreed that the old tests demanded an untrue reason, and that the new ones ask more.

## A starved leader that succeeds itself

`a_replica_that_was_slow_only_while_it_led_stays_the_next_time` gave its replica no successor, and so demanded [the defect](starved-winner-keeps-its-groups.md). It now gives it one that
was outdone, and expects the same. The test beside it names the successor after the replica has stepped down, not before, as a node does at every tick.

An independent check read this, and found it as strict as before.

## Three excuses of the simulator, looked at again

| excuse | verdict |
|---|---|
| [A shard whose merges are far behind is not idle](#a-shard-that-waited-for-a-merge) | The check of idleness was wrong, since the shard is working. But it had met a real shortfall, which nothing else showed. That is now [an expected failure](writes-wait-for-copies-and-merges.md). |
| [A shard with a fetch under way is not idle](#a-shard-that-waits-for-the-disk-is-not-idle) | The old check was wrong. It is there to find requests that wait for nothing, and was written before a shard could wait for a read. To pass it, a shard would have to read on its own thread again, or refuse what it can serve. In a run without fetches it is the same check. The five seconds are demanded of `cold` runs with no such excuse. |
| [After the five seconds, a broken leader may hand over](#two-false-alarms-and-a-trace-that-changed-the-run) | The old check was wrong. It forbade any handover in the sixth second, but the simulator draws a disk's delay from a range, and some delay is always at the policy's margin. In a script, a leader with 115 ms gave way after 4.3 s, one with 120 ms never, and one with 125 ms after 6.1 s. The commits that met those handovers took 380 and 269 ms. That script is now `whenever_a_shards_leader_gives_way_for_its_slow_disk_no_commit_is_late`, which demands that every commit is logged within 2 s, for 12 s. |

An independent check agreed with all three, given the new expected failure for merges and the new script for the handover. It noted that the handover is still one excuse more than there once was.

## No room to merge

`a_group_frees_its_expired_rows_however_little_room_it_has` is no longer expected to fail, and has the same story. The simulated disk now counts a hole as free, as real ones do, and flips no bit in the second
file of ballast, which holds nothing.

An independent check read this, and found it as strict as before.

## The model of old disks, in place of the model of five

An independent check compared `old-disks.rs` with `rejoin-of-five.rs` and with the code. The old model had to go, since it models the former rule. The new one has the same safety checks, and is stricter in its faults and sizes. It is **less strict in four points**, as it then stood:

- No exhaustive case of five has rival candidates. The check ran three (0.6, 6.5 and 20.6 million states), and they hold. The random walks are no substitute: they miss the removal of hearsay.
- The switches for hearsay, a restart as news, the spent vote, the floor, two answers and lowering the floor are gone. Put back by hand, each is still found. Whether a lost replica may lower its floor is undecided: 30,000 walks hold, and the exhaustive run was stopped.
- Progress is demanded only with all members present, no longer with any four. That follows the decided trade-off.
- An old disk no longer comes back with a vote from an earlier term, or in a later term than the disk that it replaces.

It **matches the code but for one undisclosed point**: with generations it asks in three rounds, and the code in two. Changed to the code's order, the two cases of a replaced machine that were rerun still hold.

The adapted planted bugs `floor-kept-from-a-suspect`, `floor-never-lowered` and `rejoin-on-two-answers` plant the same mistakes, and their tests were seen to catch them, as was `news-lost-in-a-restart`. `lost-replica-answers` is a blunter mistake than before, and three scripted tests catch it; its 1,000 seeds were not run. `rejoin-in-one-round` is **weaker**: it is caught only with all three edits, and no scripted test notices the loss of the same-life condition alone.

## Replicas that compare their histories

| change | why | as strict? |
|---|---|---|
| `a_table_from_before_an_accepted_loss_outlives…` tells the simulator that the returning replica may stop. | It now [gives up a log of the other history](old-majority-reuses-a-term.md) at once, by a restart. | It demands the same files. |
| `a_replica_that_is_being_rebuilt_holds_up_nobody…` keeps the copy stalled after the power cut. | The copy could end without a leader, so its planted bug was missed. | Stricter. |
| In random seeds, a replaced leader that had a write under way comes back after 300 ms at least, and its monotonic clock shows that. | If no clock shows it, [it counts an old acknowledgment](replaced-machine-returns.md). | Weaker by that case, which is now an expected failure. The case with a clock is fixed. |
| `a_shard_whose_disks_have_all_gone_back_halts…` vouches with `--accept-loss`. | [That now needs the flag](vouch-needs-no-flag.md). | Stricter: it first demands the refusal. |
| Two tests in `losses.rs` of a decision group that goes on from old disks vouch a second time, for its halted leader. | The first vouch [no longer switches off the roll call](vouch-needs-no-flag.md). | Stricter: they now demand the halt, and then all that they did. |
| The planted `resumed-leader-ignores-its-followers-logs` removes the marks too. | They now arrive in time to hide it. | Its test passes without marks alone, and fails with both mistakes. |
| The simulator's operator vouches only in a group that has no leader. | It also vouched where [nobody had to](operators-in-the-simulator.md). | Stricter. |

An independent check agreed with these changes.

## Open files

`a_table_keeps_few_files_open_however_many_runs_it_has` is no longer expected to fail. It opens its table through the limit that a node now puts on its disks, has the same runs and the same bound, and also reads every row.
| A replaced leader that had a write under way comes back after 300 ms at least, and its monotonic clock shows that. | Its write makes the copy [a second old disk](replaced-machine-returns.md), which the faults' own rule forbids. | It leaves out that case when no clock shows the pause. The case with a clock is fixed. |
| `a_shard_whose_disks_have_all_gone_back_halts…` vouches with `--accept-loss`. | [That now needs the flag](vouch-needs-no-flag.md). | Stricter: it first demands the refusal. |
| Two tests in `losses.rs` of a decision group that goes on from old disks vouch a second time, for its halted leader. | The first vouch [no longer switches off the roll call](vouch-needs-no-flag.md). | Stricter: they now demand the halt, and then all that they did. |

An independent check read this, and found it as strict as before.

## A planted bug that a read's pins would hide

`read-starts-again-after-a-miss` has a second edit, which takes away [a read's pins](cold-cache-stops-checkouts.md). With them, a scan that starts again finds its blocks, and its test would pass. The test is unchanged.
| Two tests in `losses.rs` of a decision group that goes on from old disks vouch a second time, for its halted leader. | The first vouch [no longer switches off the roll call](vouch-needs-no-flag.md). | Stricter: they now demand the halt, and then all that they did. |

## A catalog that waits for a group that waits for an operator

| change | why | as strict? |
|---|---|---|
| The simulator counts the catalog as stuck if its leader awaits only decision groups that need an operator | [It now has to wait for those](restored-catalog-outwaits-a-group.md), as a shard's new leader always did. The simulator demanded a commit of it before vouching for them, and a fresh seed failed. | It excuses commits and reads for that wait, which is the fix's recorded cost. Outcomes are demanded as before. The catalog gets no `vouch` of its own, and has five seconds from the group's. `losses::a_rebooted_catalog_goes_on_once_the_group_that_it_waits_for_is_vouched_for` fails without the change. |
With [a read's pins](cold-cache-stops-checkouts.md), a scan that starts again finds its blocks, so `read-starts-again-after-a-miss` would go unseen. Its test now runs a second time, with no memory for pins.
An independent check asked for that, in place of a second edit to the planted bug. The test's demands are unchanged.

An independent check found this weaker by exactly the recorded cost of the fix, and agreed that the old demand cannot hold with it.

## Two tests of overload that had been eased

| test | now |
|---|---|
| Admission's overloaded shard was [given 3 s for 1](#the-clients-gate-and-two-changes-that-had-missed-their-review) | The original is back beside it, as [an expected failure](overload-is-noticed-late.md). |
| Overloaded windows needed only 90% of an equal share | It demands exactly equal ones again. |
## A disk that was full for a moment

The simulator demands that no replica call itself short of disk unless it has found its disk limited. It counted reading the free space and writing, but not a refusal to make a file. A replica that is refused so
now gives up its job instead of exiting, and rightly counts as full for half a second. That refusal now counts too. A replica that has met no full disk is held to the same rule as before.

An independent check read this, and found it as strict as before.

## Two planted mistakes that the rules for room hid

| change | why | as strict? |
|---|---|---|
| `a_check_ends_although_the_offer_keeps_changing` writes values of 2 KB instead of a few bytes | A log that is mostly padding is now written again, so the offer no longer changed, and `check-begins-with-each-offer` went uncaught. | It has the same limits, and catches that mistake again. |
| `entries-take-the-merges-room` has a second edit | Entries now stop at a second, lower line too, which hid the first edit. | Its test is unchanged. |

An independent check approved the larger values. It found the second edit slightly weaker: the loss of the first rule alone is no longer shown to be caught.

## Twelve coordinators on real processes

`any_seven_of_twelve_coordinators_go_on_selling` is new. With four copies at once on two crowded cores, 2 runs of 20 failed, of it or of the test beside it, and the messages were not kept.
Its load and audit were then taken out. An independent check objected that nobody had shown the test to be wrong, and **they were put back**. Eight more runs on two cores passed.
With four copies on one core, which is 84 debug processes, the groups did not form within `bootstrap`'s 20 s, and a second batch was stopped after 100 s. That may be what happened, and it is not proved.

## Support for new expected failures

The simulated disk can refuse to punch holes, which is off by default, and the API's modelled node can open several streams through one router. A reader who wrote neither found that no existing test's inputs or demands changed.
The expected failure for `slow-start-at-the-peak` now also counts sales that stay low for over 5 s as the bug showing. That failed no run before, and fails none now.

## The table's random test has a bookmarked scan

`lookups_scans_and_digests_agree_with_a_list_of_rows` has a new kind of action, and takes up to 400 actions instead of 300, so that it has as many of the old kinds. No demand changed.
The expected failure that replayed `slog` seed 97362965420 is now a line in `regressions.txt`.
## Floods and overload

| change | why | as strict? |
|---|---|---|
| `a_stream_that_is_over_its_share_is_turned_away_without_being_decoded` runs on a paused clock | It failed twice in two runs on a busy machine. Once decoding its flood takes 750 ms, the node rightly counts as crowded and turns away part of the flood, whose reply then comes first. | The same calls and demands. Only the full queue can now turn the last call away. |
| `nor_does_a_flood_on_thousands_of_streams_fill_a_gateway` opens 32,000 streams, not 16,000 | [It is no longer expected to fail](many-streams-fill-a-gateway.md). | Stricter. |
| The recorder's expected failure for [resend-waits-out-a-flood](resend-waits-out-a-flood.md) is gone | It showed the bug only in some runs. | Two tests in the simulator show it every time. |

## Vouches that need a flag

`vouch --name` [now needs a flag](vouch-needs-no-flag.md) wherever it can lose a commit. Three tests relied on its needing none.

| test | change | as strict? |
|---|---|---|
| The two expected failures in `vouching` | They give the order that now stands for a vouch with no flag. | They demand the same answer, and also that the order is rejected. |
| `after_a_power_cut_that_kills_a_disk_status_says_whom_to_vouch_for` | It expects and passes `--yes`. | It also demands a refusal without the flag. The rest is unchanged. |
| `await_a_vouch` in `testing/independent/operators.py` | It passes `--yes` for a rebooted replica, and `--accept-loss` for a coordinator's lost one. | Its checks are unchanged: nothing may be lost. |
## A fix for the shard that waits was undone

[That fix](shard-waits-for-unrelated-group.md) took with it the `hush` story, its variants of the model, its planted bugs, and the scripts that demand service without a group.
`a_shard_serves_through_a_healthy_decision_group_after_losing_one_node` and its script are expected to fail as before, and `no-fence`, `fence-forgotten` and `deposed-leader-refuses` have only their original edits.

The histories that guard against wrong answers are kept in `silent_group.rs`. The two double sales are no longer expected to fail, and are otherwise unchanged.
Two others demanded that a successor first commit without the group. They now ask it to, and forbid the same wrong answer if it has. An independent check accepted that, and noted that they cannot fail while successors wait: they only guard a further attempt.

The lying store in `lying.rs` fills in the new fields of a roll call's answer with zeros.

## Full disks and slow merges in the simulator

| change | why | as strict? |
|---|---|---|
| On a disk with a capacity, a job's write that does not fit waits. It used to fail, and end the node. | A server waits. The restart could pass for a recovery, and made a stuck run go on for minutes. | Stricter: a node that stops for lack of room now fails the run. The random stories' full disks still fail the write. |
| `so_it_does_if_it_cannot_punch_holes_in_those_runs` has such a file system from the start, and then writes more rows | It used to lose holes at the instant that it filled, which no file system does. And ballast that is given up would now pass for freed rows. | It has the same history and demands, and one more. It fails without the fix. |
| The expected failure `writes_slow_down_but_do_not_stop_while_merges_are_slow` takes a step every six seconds, not two | With two it now passes on 21 seeds of 24, so it would change with the dice whichever way it was marked. | It makes the same demand, and the bug stays listed as open. A new test shows the part that is fixed. The two seconds have since come back as a second expected failure, which tries up to 100 seeds. |

An independent check agreed with the first two. It accepted the third, and noted that the history with two seconds, which still fails on 3 seeds of 24, now has no test.

## What became of the tests that had been eased

| eased | now |
|---|---|
| The client's round trip of 360 ms was removed | Back, and passes: `a_round_trip_of_360_ms_holds_no_calls_back_once_the_window_has_grown`. |
| Admission's overload test had 3 s for 1 | Back, and [passes](overload-is-noticed-late.md). |
| The windows' fairness was loosened by 10% | Exact again. |
| Expiry could catch up more slowly | Both tests are as they first were. |
| `rush` avoided a coordinator behind a cut link | It draws any coordinator again, and its seed is among the regressions. |
| Three more excuses of the simulator | [Looked at again](#three-excuses-of-the-simulator-looked-at-again), and kept, with an independent check's agreement. The old checks were wrong. |

## Tests that had not been seen to fail

The planted bugs run only the simulator, so these mistakes were made by hand. Each test failed with its mistake, and passes without.

| test | the mistake |
|---|---|
| `a_connection_that_stops_in_the_middle_of_a_frame_holds_little` | Frames of 128 KiB again. Each connection held 102 KiB. |
| `a_smaller_budget_allows_fewer_connections_but_never_too_few_for_ordinary_pools` | 16,384 connections whatever the budget. |
| `a_connection_pauses_only_after_a_small_write_while_its_calls_are_turned_away` | A connection never pauses. And, apart from that, every connection does. |
| `lone_calls_that_are_stuck_keep_out_no_others` | All lone calls share one window. |
`a_node_refuses_the_directory_of_a_group_that_only_another_cluster_has` tries one more wrong directory. Its other demands are unchanged.

## Planted bugs that had fallen out of step

About two thirds of the set were run again. Later fixes had made some harmless in the history that their test plays, or had moved their text. No test was changed. An independent check read these changes and accepted them, though the two that are marked show less than they did.

| planted bug | now |
|---|---|
| `roll-call-not-awaited` | The same edit, caught by another existing test. |
| `halt-not-passed-on`, `survey-answered-by-a-follower` | The same edits, each caught by a new test. The second checks the rule, and not a lost commit. |
| `rejoin-in-one-round` | One edit where it had three. It is caught by a test of the rule, since its old history now loses nothing. |
| `leader-announced-once` | It has a second edit, since a leader that is overdue is asked. So the loss of either mechanism alone is not shown to be caught. |
| `timestamps-go-back` | It now also deafens the catalog's roll call, which had come to cover for the reminders. So the loss of the reminders alone is not shown to be caught. |
| `leaders-share-a-tag`, `late-votes-dropped` | The same edits, found missed in a later run of the rest. The first is caught by another existing test, and the second by a new one. |
| `copy-takes-no-generation` | The same mistake, in both places where a generation is now taken. |
| `pre-vote-judged-as-a-heartbeat`, `cold-outcome-taken-for-none` | The same mistakes. One's text had come to match another line, and the other no longer compiled. |

## Reviews of the changes above

| change | an independent check's verdict |
|---|---|
| The replaced leader in the random seeds | Stricter. |
| The table's random test; the tests of floods and overload; the extra wrong directory | As strict. |
| The vouches that need a flag | They demand more. |
| The replacement of `lost-replica-lowers-its-floor` | Agreed. |
| `what_is_sent_on_streams_that_cannot_be_read_shares_one_budget` and the resumed predecessor in `lying.rs`, whose set-up moved to a function | As strict. |
| The model of old disks; the set-up of `a_spare_connection_does_not_hide_that_a_process_has_gone_back`, which moved to a function | As strict: see the next section. |

## The model of old disks, with tables and a leader's own sync

An independent check read the model's changes against `rejoin.rs`, `marks.rs`, `link.rs`, `hearsay.rs` and `own_sync.rs`, and found it **as strict as before, and a match for the rule as built**.

- No check changed, no case was dropped, no bound was lowered, and no verdict changed. A replaced machine keeps its count, and a copy is not a bad disk until the other has written. Both allow more histories.
- Two cases have fewer states, since a generation is now claimed after one round, as in the code. That drops only runs which the code does not have.
- It ran the 65 cases that are random walks, must break, or have under 11 million states. Each printed exactly its recorded line. It did not run the larger ones.
- The code believes a replica that has lost data in slightly more cases than the model: one that has only heard a heartbeat, or has a table but not its own marked entry. So the check had the model believe every such replica that has a floor. Four cases with tables or marks still held.
- Still not modelled: the lower floor that a vouched replica of five accepts, and whatever the model's first lines leave out.

The set-up of `a_spare_connection_does_not_hide_that_a_process_has_gone_back` is the same line for line, and its demands are untouched.

## The simulator's last read, on a machine that is slow between turns

`cold` seed 38633649330 failed because its last read of all the data timed out for 60 s. Each try was given one second, or more on a machine with a `slowdown`.
This machine had none, but it drew 1.9 µs of work for each turn and 0.8 ms between turns, which makes it over 400 times slower than a real one. The read made steady progress, and took 1.13 s with a cold cache and 1.15 s with a warm one.
No promise gives such a machine a second for it, so the check was wrong.

The first try is unchanged. If one node spent over half of a try between turns with work left, the next try gets that time added. So a run that passed is the same run, a read that waits for a disk, a lock or a message still has one second,
and one that spins for ever still fails after 60 s. The seed passed with this change alone, and is kept.
`storm` seed 158090502867 failed in the same way. An independent check agreed that the old check was wrong, and that only gaps which the simulator imposes are refunded.
It noted one loss: on such a machine, a read that does several times too much work is no longer noticed here.

## Other changes with the last fixes

An independent check found these as strict. The planted `restored-group-stays-in-its-term` now takes out both ways of believing a shard, since the new one covered for the old. The unit tests of samples say that their marks are of their own history, as they were taken to be.

## Who stays broken, when an ambush strikes during the choice

Before it demands the five seconds, the simulator picks nodes that stay broken, and leaves each group a majority whose disks are not in question. Its questions give nodes turns, in which an ambush can strike.
In `cold` seed 100613596806 one cut a replica's power after another of its group had been picked. That is [a wait that cannot be avoided](rebooted-replica-waits.md), so the check had broken its own premise.
The picks are now looked at again at the end, without a question, and one that is needed is healed. Every other run is the same, and the seed is kept.
An independent check agreed that the old check was wrong. It found that a first version moved the random choices and could heal a node too many, and proposed this one.
