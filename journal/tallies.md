# Tallies

## The problem

A decision group on old disks was caught only by commits that a shard had logged. So it could deny the last 250 ms of sales, and any number of aborts: [unnoticed-old-majority](bugs/unnoticed-old-majority.md).
Somebody outside the group must log something before a client is told.

## Options

| option | verdict |
|---|---|
| A commit is told once its own shards have logged it | It holds in `testing/models/restored.py`. But every shard would sync in every wave, where it now does four times a second, and aborts would need a second rule. Not built. |
| After a reboot, an older id without an outcome is aborted | Broken in that model by an id that is dated ahead. |
| Shards log a position in the group's log | A group that is held up still logs fences and ticks, and would reach the position again. |
| Any one shard logs a count of outcomes | Chosen. It is one rule for commits and aborts, and one busy shard for each group. A rebooted group asks every shard anyway. |

The rules are in `crates/protocol/src/tally.rs`. The leader keeps to the shard that was last the quickest. After 20 ms without progress it asks others, and it asks one in turn every 100 ms, so heirs and new stores get the count too.

## What the model and the tests changed

The first `testing/models/tallies.py` held in 21,681 states, and broke four near misses. A bare count is one of them: a leader that serves before its roll call ends counts past the evidence.
So a tally names its leader, another leader's is compared with the count at the start of the term, and a shard keeps one that speaks against the asker. The model also found two limits, which [the next section](#who-gave-each-outcome) ends.

- The wait had no limit at first, which stopped all outcomes while every shard awaited an operator. Now it ends after a second, [provided that some shard is up](#no-outcome-while-every-store-is-away).
- A shard whose disk is filling logs none. One whose log [is due to go](bugs/tally-goes-with-its-shard.md) acknowledges none.
- A halt for a tally hid the later finding that names the lost commits. That one now replaces it.
- A shift of timing showed that a leader refused writes for up to a heartbeat after its followers had room again. They now say so at once.

## Who gave each outcome

Old disks could reach a shard's count by other outcomes, and the next leader then inherited it. One way was to serve for a while out of the shards' reach. The other was to have outcomes that nobody had been told.

| option | verdict |
|---|---|
| A hash of the outcomes beside the count | A shard's tally is any number of outcomes behind, so the group would need the hash at every count, in every checkpoint. Every replica would hash every outcome, and the shards' logs would need a new format. Not built. |
| The log says where each leader's outcomes begin | Chosen. A leader and a count name one outcome, as a term and an index do in Raft. Tallies named a leader already, so the shards store what they did. |

A leader logs its nonce before its first outcome, and the last 1,024 are kept (`decision/authors.rs`). A tally names the leader of its last outcome, and the log has it only if the two agree. A vouch forgets them all.

A shard cannot see that list. It used to replace any tally within the count that the asker had inherited, which the model breaks: it now holds in 2,826,721 states. Now it keeps another leader's until the asker has checked that count.
The roll call does that, so as a rule it costs nothing. Otherwise a leader's first tally takes one more round trip, without a sync.
That made an answer from a shard on suspect disks common, where it had only ever been evidence. So it has a form of its own, on which no outcome rests.

Unlike a hash, this does not tell two lives of one resumed leader apart. `tallies::other_outcomes_do_not_make_up_for_a_forgotten_one` and `nor_does_one_that_was_never_told` were expected failures, and are otherwise unchanged.

## No outcome while every store is away

After a second without any shard, a leader used to tell outcomes anyway. So [a replaced machine](bugs/forgotten-witness-outlasts-a-vouch.md) called a sale aborted while the stores were away, and [old disks](bugs/unnoticed-old-majority.md) forgot what had been told meanwhile.
But an outcome is owed only once the stores that it affects can be reached.

`testing/models/witnessing_stores.py` has two majorities of one group, of which only one may tell an outcome. It also asks whether a new leader can answer with just one store up.

| option | verdict |
|---|---|
| Tell after a second, whatever the stores do | Broken. Replaced. |
| Each tally in two stores, and a new leader hears all but one | Safe with three stores, even if one misses a vouch. But two dead stores stop the third's outcomes, which are owed, and every answer waits for the slower of two. With two stores, of which one may be down, it is broken. Not built. |
| Most stores log a vouch, and most answer a new leader | Broken if both majorities run at once, and it waits like the last. Not built. |
| One shard logs each tally, and every shard the first after a vouch | Holds for one to three stores. But a dead shard would hold up the vouch, so it was built without that wait: the leader sends that tally to all, and again every 100 ms to those that lack it. The model breaks this by [a shard that was away throughout](bugs/forgotten-witness-outlasts-a-vouch.md#what-remains). |
| Never tell without a tally | Built, and failed: see below. |
| Tell without one only while some shard answers | Chosen. From 200 ms on the leader repeats its roll call's question, and its second runs only while a shard's leader, or a majority of its replicas, answers. That answer names the shard's tally, so it exposes an old log too. |

**The attempt that failed** deleted the second's limit, and had a shard that is short of disk log tallies in bulk. Twelve of 2,430 random runs then missed the five seconds for good.
In the three that were traced no shard had a leader, while their replicas answered roll calls. That is also the scene of `reach::a_decision_leader_that_is_cut_off_from_shards_which_doubt_their_disks_hands_over`, on which the first such attempt had failed.
Every node can be reached there, so the checks are right. With all disks full, a refusal got no answer either, which was not traced.

Two more guesses were wrong. To tell a commit without a tally once its own shards have logged it searched the feeds in the midst of applying an entry, and crashed.
And to send every leader's first tally to all shards, vouch or none, failed two scripts that have no vouch, which was not traced.

Since a tally may still be on one shard alone, a rebooted group [still waits for every shard](bugs/roll-call-waits-for-a-dead-group.md), and [a silent one](bugs/silent-store-holds-up-rebooted-groups.md) still holds it up.
Only tallies in two stores would end that, and they trade a wait that needs a reboot and a dead store for one that needs only two dead stores.

The rule adds no message and no write to a checkout's path, unless tallies are 200 ms late. After a vouch, each election adds one small entry to each shard's log. A new leader's first "undecided" waits for one tally.
While every store is away, outcomes are `unknown`, as a rule earlier ones too. So a cluster of one shard no longer aborts as `unavailable` while that is down. [Some scripts had demanded such answers](corrected-checks/outcomes-while-every-store-is-away.md).

## What it costs

- Every answer waits for one more round trip, and for a shard's replicated write, which is two syncs. No key is held meanwhile. Lookups wait too.
- For each decision group, one shard logs a small entry for each of the group's.
- So a buyer who loses a race, who used to cost no store a write, now has a share in one. It holds no row.
- If that shard fails, answers wait 20 to 60 ms once. If all do, they wait until one is back.
- Old disks that lack only aborts now halt, and need `vouch --accept-loss`.
- A store that has been taken over can [halt a group](bugs/lying-store-halts-decisions.md) at any time, where it had to wait for an election, or cause one.
