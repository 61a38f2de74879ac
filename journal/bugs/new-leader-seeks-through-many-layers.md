# A slow new leader that seeks through many layers

**How it showed.** In `slog` seed 97362965420, whose machines are 128 times too slow, a shard changed leader with a backlog of scans. The first new commit came 5.7 s after every fault had healed.
No answer was wrong.

**Cause.** A scan loaded a block of every layer of the table in one step, and did so again after each pause. A follower lets layers pile up, since it has few lookups, so a new leader has many.
Here each step took forty times the allowance of a whole turn, and commits and replication waited behind those turns. The simulator made that worse: each of its own questions about locks gives the node a turn at once,
so those long turns queued up.

A read of an old version had the same fault. It loaded a block of each layer that had newer versions of its key.

**Fix.**

- A seek that has used a whole turn's allowance pauses between two layers. It keeps its place in each run in a *bookmark* (`crates/storage/src/table/bookmark.rs`), and so does the scan at its later pauses.
  A place is used again only if its run is still the one that its layer would read, and no merge has taken the row. Each slice ends with more places than the last, so a seek always ends.
- A lookup that has passed over three layers finds the right one by a binary search.

**Tests.** `growth::no_turn_is_long_however_many_layers_a_read_goes_through` in the simulator fails without either half. The table's own tests measure both, and its random test moves a bookmarked scan on
between flushes and merges. The seed is kept.

**Cost.** A paused scan of that kind holds a block for each layer, up to 4 MiB, which counts towards its partition's memory. With the default allowance that begins at over a hundred layers.

**Limits.** Two kinds of seek still go through the remaining layers in one step: one that has missed the page cache, so that all its reads begin at once, and one whose blocks come to over 4 MiB.

**Who tried to break it.** An independent check read bookmarks against merges, trims and copies, and found no fault. On real processes it compared 109 paged scans at old snapshots with a model, over up to 90 runs,
with the cache emptied ten times a second and 20 kills of the leader. None was wrong.
