# An emptied decision group is ignored in its old term

**Open. Found** by an independent check of upgrades and healing, in a random sequence of losses.

**How it shows.** A shard changes its leader, and gets no commit from a decision group before that group loses its disks. The operator runs every vouch that `status` offers. If the group then has the term that it had before, each of its commits on that shard gets `unavailable`, for as long as both leaders stay. `status` says "all sound", and exits with 0. Restarting the group's leader, and further vouches, ended it.

**Promise.** A decision leader that is vouched for "goes on without the forgotten outcomes", and `status` says what a group waits for.

**Cause.** The shard keeps one session for each term of a group. Its takeover marked this one `is_inherited`, so `Sessions::trust` calls a request with a shorter feed `Stale`, and drops it. That is right for a late request of the same leader. But this is another leader in the same term, and its feed cannot grow while it is ignored. The roll call raises the group's term only if a shard names a later one, and not an equal one. [`restored-group-is-ignored`](restored-group-is-ignored.md) needs an earlier term, and a memory snapshot.

**Left to try.** Move to a later term when a shard names the leader's own before that leader has served.

**Expected to fail:** [`emptied-group-is-ignored-in-its-old-term.py`](../../testing/defects/emptied-group-is-ignored-in-its-old-term.py).
