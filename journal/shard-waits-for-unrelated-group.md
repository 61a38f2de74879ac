# A shard waits for a decision group that it has nothing to do with

**Fixed if the group fails first. Open if the two fail together.** The bug costs only time. **The fix can sell a seat twice if a machine is resumed from a snapshot of its memory:** see below.

**How it showed.** While any decision group had no majority, a shard that changed leader stopped too, though most coordinators were up.

**Cause.** A shard's new leader must fence its predecessors at every decision group, and read their feeds. [A vote is not logged](one-forced-write.md), so it could not know that a group had nothing to do with it.

**Fix.** A decision leader tells the shards every 100 ms that it serves, for as long as it hears from a majority. A shard's leader that misses that for 300 ms *suspends* it: it logs the votes that it holds for that group, behind every commit that it has applied.
A successor gives the group half a second, then claims those votes' keys again and serves the rest. When the group is back, the leader fences it if it has yet to, and logs that the suspension is *lifted*.
From then on the inherited votes are like any others in doubt: it asks about them, and applies the commits in the feed's order. The code is in `crates/participant/src/leader/suspension.rs`.

**Why it is safe.** From the moment that a leader decides on a suspension until it has applied the entry that lifts it, it and every successor keep two rules. (1) They evaluate no branch of that group. (2) They hold exactly the logged votes, and act on no decision about them.
Only a leader whose fence is in the group may suspend it, or lift that.

- *No commit is missed.* Leaders before the one that suspended are fenced. That one and its successors give no further vote, by rule 1, and a deposed one can log no lifting. So beyond the log's place, the feed can only ever have commits of the logged votes.
- *Nothing depends on an outcome that a successor lacks.* By rule 2 those keys are held all the time. Whatever other groups commit was granted beside those claims, so it replays alike without them, and the claims can then be made again unchecked.
- *Refusals are true.* The group may still accept one from an old leader. That was made before the suspension, so before any successor served, and a successor counts every key as read by its predecessors.
- *Reads and timestamps.* An inherited vote keeps its bound on the commit's timestamp. So a read waits for it just as at the old leader, and a counter's versions keep a true floor. Reads are fenced in the catalog, which is never suspended.
- *An inquiry's "aborted" is true.* A commit leaves the feed only when the shard has logged it, which takes a lifting, and so a fence against whoever might still ask.
- *Old disks are still found.* A shard that has gone back could have lost the lifting. That takes a replica that was let in without verified answers, or by a vouch. The replicas' marks date the last such event, and a suspension from before it counts for nothing. A group that comes back with a feed that does not fit makes the leader hand over, and the next one halts.
  A group's roll call is answered as before, with the commits that wait for a lifting counted in.
- *A leader that is resumed from a snapshot* may have forgotten the suspension. After any new connection it already put off new branches until a majority had confirmed it. Now it does so with those that were waiting, too.
  And a group takes no word of a leader that the catalog has fenced, which it hears with each timestamp. After a vote that took 300 ms or more, it asks afresh.
  A refusal waits for those fences too: for the batch of timestamps that was ordered when its branch was sent. So no successor had served when the attempt began.

**Two histories that were safe on 714682b now sell a seat twice.** Each takes one machine of the shard that is resumed from a snapshot of its memory, with [no clock and no peer to show it](unseen-snapshot.md).
On 714682b every successor waited for every group, and so read the first sale. Both are reproduced in the simulator, and both tests pass if no leader suspends anything.

1. The leader logs a suspension, and is resumed from before it. It votes for that group before it has a successor, and dies. The successor goes on without the group.
2. The leader and one follower log the lifting. The group sells a seat, the leader dies, and that follower is resumed from before the lifting. The two followers go on without the group.

In both, the followers hold what they would if the leader had died during the suspension, when they must serve. So no rule among the shard's replicas alone closes either. These were thought through, and none was built:

| idea | verdict |
|---|---|
| The leader has itself confirmed when it sees a gap in the group's words | No. The words that it missed can still be delivered, in order, after it is resumed. |
| The decision leader watches for a gap in acknowledgments, and then wants the shard's leader confirmed | Could close the first, if a suspension counted only once every replica had it. But on a slow link or under overload there is always a gap, so every vote would take another round. It does nothing for the second. |
| A lifting counts only once every replica has it | Closes the second, but with one follower down the group would never be served again. |
| The catalog logs each suspension and each lifting before it counts | **Left to try, and should close both.** A successor hears from the catalog anyway, and a decision leader does with each timestamp. Votes would name the last lifting. It changes the catalog's log, and what votes, timestamps and pages carry, and a restored catalog must be allowed for. |

**What stays open.** A decision group and the shard's leader fail together, or within about 450 ms. In one history nothing was under way. In the other the leader had just voted for a seat, and the group had acknowledged the sale.
The shard's other replicas hold the same bytes in both, whichever seat it was. So they can serve no key. To tell them, each vote would have to reach a follower before it is given, with its effects, in memory or on disk. That is not built: it would make every commit carry its writes over one more round trip.
A group that is idle could also be suspended beforehand, which would cost its next commit a forced write. That is not built either.

A shard also still waits if two of its own machines have rebooted together since the suspension, or after a vouch, or if its leader made none: because its log was slow or short of room, or the votes took over 8 MiB (less with more than four groups).
With [groups that have every coordinator](coordinator-majority-is-not-enough.md), none of this can happen while a majority of them is up.

**Tests.** `known_issues::a_shard_serves_through_a_healthy_decision_group_after_losing_one_node` was the expected failure, and now passes. `suspension.rs` has a script for each rule, and sixteen planted bugs go with them.
The simulator's new story, `hush`, silences groups under load while leaders change and linger: in about half of its runs a successor claims votes in doubt. In the routine stories that is one run in thirty.
Its script passes: the shard serves 0.3 s after its leader's death. With buyers racing on real processes, and the leader killed half a second after the group, sales went on after 0.6 s in six runs of six, and each seat had one buyer.
`testing/models/timestamps.rs` has suspensions too. Of a million random histories of each variant, so many broke each check:

| variant | real time | commits | reads | refusals | replay |
|---|--:|--:|--:|--:|--:|
| **suspensions** | 0 | 0 | 0 | 0 | 0 |
| without rule 1 | 10 | 15,071 | 24,053 | 4,242 | 38 |
| decisions are acted on | 0 | 8 | 0 | 10 | 113 |
| votes are not inherited | 0 | 2,993 | 6,287 | 874 | 6 |
| the entry overtakes commits | 0 | 1,733 | 2,984 | 883 | 423 |

**Expected to fail:** `suspension::a_shard_serves_though_its_leader_fails_together_with_an_idle_decision_group`, and for those two histories,
`suspension::nor_is_a_seat_sold_again_that_it_sold_before_it_had_a_successor` and `suspension::a_follower_that_is_resumed_from_the_time_of_a_suspension_helps_to_sell_no_seat_again`.

**Cost.** Each decision leader sends each shard ten small messages a second, where it sent two. A silence of 300 ms, which an election can take, costs every shard three log entries, and the group's first branches and decisions afterwards wait for the last.
The first entry only times the log. If it takes over 100 ms, the shard suspends the group only after two seconds of silence.
Branches that were queued at the shard are dropped, as are those that reach a successor before its fence is through, and are sent again within 400 to 800 ms. Shards' entries and checkpoints have a new field, and so have every replica's marks, in directory format 11 and peer protocol 7.

A refusal is no sooner than the catalog's answer, which is fetched beside it, and until then the attempt keeps its keys at other shards. So refusals now wait through an election of the catalog, as commits and reads do,
and there are none while it has no majority. That has not been timed, and no independent check has tried to break it.

**Considered.** Successors could log only keys, and run the branches again when the group returns. That would be a second kind of replay, among live locks. With the intents in the log, there is none.

**Checked.** An independent check read an earlier version, and found no hole in the two rules. In the simulator it sold a seat twice in two ways, and found a delay. Each now has its test:

- A leader was resumed from before the suspension, and the group, which had no fence against it, took its vote. Hence the catalog's fence.
- Only a reboot of the whole shard voided a suspension, and a laggard that had never rebooted led two old disks. Counting the disks' generations was not enough either: an old disk can let another in without taking one. Hence the date in the marks.
- An ordinary election of a decision leader cost three syncs of a shard with slow disks, up to 4.7 s. Hence the timed entry.

With the date in the marks, 3,000 of its random runs with old and lost disks of a shard gave no wrong answer. With a majority of good disks, 5,500 runs of silent groups, kills, pauses, cuts and cold caches passed.
On real processes it silenced a decision group 51 times under load while shards' leaders were killed or stopped, and audited 26,678 sales: none was lost or made twice.

The recorder then killed two of a group and, half a second later, a shard's leader, and the shard waited for 10 s. The survivor had gone on leading for 0.87 s. So a leader now says that it serves only while it hears from a majority,
and for a second after its last such word, its other messages are no sign of life. A new leader's are. That has a test in the simulator, and passed two runs under load on real processes. The recorder has not been run on it.
