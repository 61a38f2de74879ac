# A client that only resent waited out a flood

**What you would see.** A lookup of a commit that no node remembers, as after a power cut, says "unknown" for ever, and an overloaded leader can turn away every resend.

**What to do.** Call `resolve`.

**How it showed.** An independent check flooded twelve coordinators with `resolve` calls. One client, which only sent its commit again with a timeout of 250 ms, timed out 19 times over 6.4 s, and
committed as soon as the flood ended. `resolve` itself took 2.0 s at most.

A second run had two more such clients, for up to 8.6 s.

**Cause.** The simulator showed two. The first fits those clients, some of whose 504s came before their timeouts.

1. Its id had no outcome, and no copy could give it one. The catalog's answers share their connections with the flood, so a timestamp took longer than the timeout. An attempt that has every vote and no timestamp at its
   deadline [logs nothing](reasons-wider-than-promised.md). So each copy was staged, voted for and dropped. In one run that was the end of 135 attempts, while 51 committed.
2. Of the commits and lookups that a gateway held, the newest always went first. While newer ones came faster than the flood left room, one that had missed its moment was never sent, though the leader knew its outcome.

**Fix.** An attempt that lacks only its timestamp may take a second in all, however short its timeout, and the next copy finds its outcome. And the places for overdue calls,
which only resolves had, go to the oldest call of any kind. Both are behind the API, so they hold for HTTP and gRPC alike.

**Tests.** The simulator's `floods::a_buyer_who_only_resends_with_a_short_timeout_gets_an_outcome_during_a_flood` and `floods::a_known_outcome_comes_as_promptly_to_a_resend_or_a_lookup_as_to_a_resolve`.

**Cost.** While the catalog is silent, a commit with a short timeout holds its keys for a second. Overdue commits share half of a gateway's places with overdue resolves.

**What stays.** A commit without an outcome is new work, which an overloaded leader may turn away each time. So may a crowded node turn away a commit that is beyond its own stream's window, since only the leader could
tell that it is a repeat. `resolve` ends the doubt in both cases.

**Attempts that failed.** A second beyond any deadline, as at a busy shard, let a copy that the gateway had sent again hold keys until past the five seconds.

**Checked.** An independent check read the fix, and found no wrong answer and no lasting starvation.

## A leader that dies between the votes and the decision

Its keys were freed, but a lookup said "unknown" for ever, since a resend could still commit.

**Fix.** A shard that drops an earlier leader's attempt keeps its id. If no branch of that id comes within two seconds, it names the id to the group, whose leader logs an abort as `unavailable`
(`crates/participant/src/leader/orphans.rs`, and the decision leader's file of that name). It needs cluster version 18. A resend that comes sooner commits as before, and a lookup still changes nothing.

That is done on a store's word. So the leader takes it only for an id that has no outcome, is not under way, and is dated no later than a second after its election, and for no more ids than a leader has room for.
A store that has been taken over can thus abort an unsent id from before an election, if it can guess that id.

**Tests.** `orphans` in the simulator, with groups of three, five and twelve, and two planted mistakes. `testing/models/cancelling.py` has the leader's rule.

**Cost.** A resend that comes over two seconds after the election is aborted, where it used to commit. The shard does not know the transaction's digest, so other content under that id gets the abort and not 422, as after `resolve`.

## Still open

Only `resolve`, which cancels, is sure to give an outcome. A lookup says "unknown" for ever if no shard holds a vote for the commit when a new leader comes: after a power cut, or if it was turned away, or had reached no shard.
So it does if the shard's leader changes within those seconds, or the leader would have to read the disk to look the id up. An overloaded leader can also turn away every resend of an id that it has not begun.

**Why it stays.** A new leader cannot tell an id that nobody remembers from one whose request is still on its way. The only true final answer is then a logged cancellation, which is what `resolve` is.

| option | why not |
|---|---|
| A lookup cancels an id that is over five seconds old, or older than the last election | The documents say that a lookup changes nothing, and any token may make one. A program that saves an id, looks it up and then commits would lose its sale. |
| A lookup answers "aborted" for any id that is dated before a power cut, and one record bars them all | It would abort every basket that was open then, though nobody is in doubt about those. An id's date says nothing of when it was sent. |
| Each id is logged before its branches are sent | A second round of syncs for every commit, and it still misses a request that was lost before that. |

A resend without an outcome is new work for the same reason, so a leader that sheds load cannot favour it. It could log an abort for a resend that it sheds, if it remembered the ids or went by their dates.
That was argued, and not built. Each refusal would then cost a record in the log, just when there is no room for one, and its buyer would be back under a new id, which [goes before resends](../first-tries-first.md).
A resend whose id is under way, or has an outcome, never meets the leader's admission.

**Expected to fail:** `open::waits::a_lookup_finds_the_outcome_of_a_commit_that_a_power_cut_interrupted` and `open::waits::a_commit_that_is_only_resent_to_an_overloaded_leader_gets_an_outcome`.
