# After a restore and its vouches, `status` said "all sound" over partial sales

**How it showed.** An independent check copied each node's disk in turn while selling, restored the copies, and ran the dozen vouches that `status` offered.
It then said `all sound` over 379 seats, 550 payments and 641 orders.

**Cause.** A loss left a line in one node's log, and for a shard a counter in its leader's memory. The alert on that counter ended after an hour. A decision group's loss left no figure at all.

**Fix** (`crates/replica/src/rollback/losses.rs`). Every place where a group goes on without something notes a loss: a vouch for a lost, forked, hollow, torn or lagging replica; a shard that passes over a gap,
even without a vouch; a replay that fails or differs; and a decision group that has forgotten outcomes. The group reports it until an operator clears it by its id.

| where to keep it | verdict |
|---|---|
| In the catalog | One list, but the catalog may be the group that is down or restored, and a store node would gain a way to write to it. |
| As an entry of the group's log | There is no leader when most losses are accepted, and the next vouch may take that log back. |
| The existing `last_loss`, with a second number for "cleared up to" | It is a date from a node that may have forgotten the last clearing, so a slow clock would hide a new loss. It says nothing of what was lost, and harmless vouches set it too. |
| A set of notes that only grows, which replicas merge | Chosen. It needs no leader, and costs two bytes in each message while there are no notes. |

Each note is an empty file's name, written on the log's lane. So it is durable before any vote or acknowledgment that follows from the vouch.

**A wrong first try.** A note gave only the number of commits in a gap. The test on real processes then reported six lost commits of three: a power cut came before the shard had logged that it went on,
so it halted again and the same gap was accepted twice. A note now gives the gap's offsets, and one that already stands is not added again.

**What is not reported.** A vouch that says only "these machines rebooted" accepts no loss, and follows ordinary power cuts. If it was wrong and another group can tell, a halt follows, whose vouch is reported.
A loss is also forgotten if every disk of its group goes back to before it. Losses that f7c2f21 accepted left no record that tells them from harmless vouches.

**Tests.** `remembered` among the scripted tests, the planted `loss-is-not-written`, and `tests/test_losses.py` on real processes.
