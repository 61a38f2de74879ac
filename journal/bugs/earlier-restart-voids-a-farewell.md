# An earlier restart voided a farewell

**Found by** an independent check of the fix for [paused-follower-trusts-an-old-farewell](paused-follower-trusts-an-old-farewell.md), which had caused it. No release has it.

**How it showed.** A follower of a quiet shard was restarted. Ten seconds later the leader handed over just as a decision group failed, and the shard waited for that group.

**Cause.** A replica noted its peers' lives when its log grew in a turn in which it still followed. If the farewell came in one turn with the call to stand, it had those of the entry before.

**Fix.** For such a farewell it takes the lives of the last turn in which it followed. That turn is still before the farewell came. It costs nothing.

**Tests.** `a_peers_restart_counts_only_if_it_follows_the_farewell` in `crates/participant/src/following.rs`, and the script.
