# A replay never ended on a cold cache

**How it showed.** While its page cache was under pressure, a shard's new leader never began to serve if it had to run a very large commit again.
The simulator met it in `cold` seed 470311788493.

**Cause and fix.** Those of [cold-commit-starves](cold-commit-starves.md). A takeover pins what is fetched for its next commit, until that commit is applied.

**Test.** `cold::a_replay_ends_though_its_blocks_are_never_all_in_the_page_cache`, in the simulator.

**Cost.** Up to 48 MiB during a takeover, beside the memory for unfinished requests. Those all wait for the replay, so it must not depend on what they leave.

An independent check killed a leader after a commit of 4,000 conditions on 16 MB of rows, near the limit, and evicted the followers' files every 2 ms. The shard served after 0.6 s.
