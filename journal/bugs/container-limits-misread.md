# Two limits of containers were misread

**Found by** an independent check of public bug reports and outside documentation.

**How it showed.** Under a `memory.high` of 1 GiB, a node planned for 2. When the runtime directory was full, the log blamed "the disk".

**Cause.** Only `memory.max` was read. Witnesses shared the data directory's wait for room, and its message.

**Fix.** The lower of the two limits counts. A witness that waits names the runtime directory.

**Cost.** A `--memory-mib` above `memory.high` is now ignored with a warning, like one above `memory.max`.

**Test.** `the_lowest_limit_of_any_enclosing_group_counts` in `crates/server/src/memory.rs`. Only `testing/defects/container-limits-misread.py` checks the message.
