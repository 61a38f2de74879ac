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

- The wait had no limit at first, which stopped all outcomes while every shard awaited an operator. Now it ends after a second, and no answer waits until a shard has logged one again.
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

## What it costs

- Every answer waits for one more round trip, and for a shard's replicated write, which is two syncs. No key is held meanwhile. Lookups wait too.
- For each decision group, one shard logs a small entry for each of the group's.
- So a buyer who loses a race, who used to cost no store a write, now has a share in one. It holds no row.
- If that shard fails, answers wait 20 to 60 ms once. If all do, they wait a second, once for each leader.
- Old disks that lack only aborts now halt, and need `vouch --accept-loss`.
- A store that has been taken over can [halt a group](bugs/lying-store-halts-decisions.md) at any time, where it had to wait for an election, or cause one.
