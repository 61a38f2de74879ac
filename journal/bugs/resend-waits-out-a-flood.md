# A client that only resent waited out a flood

**What you would see.** A lookup of an interrupted commit can say "unknown" for ever, and an overloaded leader can turn away every resend.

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

## Still open

The outcome should be queryable within five seconds, and only `resolve`, which cancels, is sure to give one. If a decision leader dies before it has logged a commit, the keys are freed, but a lookup says "unknown" for ever, since a resend could still commit.
That an overloaded leader turns away every resend has no test here.

**Why it stays.** A new leader cannot tell an id whose request died with its predecessor from one whose request is still on its way. The only true final answer is then a logged cancellation, which is what `resolve` is. Three ways around that were weighed, and none was built.

| option | why not |
|---|---|
| A lookup cancels an id that is over five seconds old | The documents say that a lookup changes nothing. A program that saves an id, looks it up and then commits would lose its sale. |
| The new leader aborts the ids whose keys the shards ask about | It would pass the test, but misses every commit that reached no shard. A store could cancel other stores' sales, and none of the documented reasons would be true. |
| Each id is logged before its branches are sent | A second round of syncs for every commit, and it still misses a request that was lost before that. |

A resend without an outcome is new work for the same reason, so a leader that sheds load cannot favour it.

**Expected to fail:** `open::waits::a_lookup_finds_the_outcome_of_a_commit_that_was_interrupted`.
