# A slow new leader that seeks through many layers

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** In `slog` seed 97362965420, whose machines are 128 times too slow, a shard changes leader with a backlog of scans. The first new commit comes 5.7 s after every fault has healed.

**Cause.** A scan seeks in every layer of the table in one step, which cannot be interrupted. Here each step took twenty times the allowance of a whole turn, nearly all of it in loading a block for
each layer, and commits and replication waited behind those turns. A follower lets layers pile up, since it has few lookups, which is probably why the new leader had so many.

**Tried.** Nothing yet. A seek could keep its progress and yield between layers, as a read does between rows.

**Expected to fail:** `a_slow_new_leader_commits_in_time_beside_a_backlog_of_scans`, in `testing/sim/tests/seeds.rs`. It replays that seed, so a change that moves the dice needs a new one, or a script.
