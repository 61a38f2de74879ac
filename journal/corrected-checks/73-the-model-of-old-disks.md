# The model of old disks, with tables and a leader's own sync

An independent check read the model's changes against `rejoin.rs`, `marks.rs`, `link.rs`, `hearsay.rs` and `own_sync.rs`, and found it **as strict as before, and a match for the rule as built**.

- No check changed, no case was dropped, no bound was lowered, and no verdict changed. A replaced machine keeps its count, and a copy is not a bad disk until the other has written. Both allow more histories.
- Two cases have fewer states, since a generation is now claimed after one round, as in the code. That drops only runs which the code does not have.
- It ran the 65 cases that are random walks, must break, or have under 11 million states. Each printed exactly its recorded line. It did not run the larger ones.
- The code believes a replica that has lost data in slightly more cases than the model: one that has only heard a heartbeat, or has a table but not its own marked entry. So the check had the model believe every such replica that has a floor. Four cases with tables or marks still held.
- Still not modelled: the lower floor that a vouched replica of five accepts, and whatever the model's first lines leave out.

The set-up of `a_spare_connection_does_not_hide_that_a_process_has_gone_back` is the same line for line, and its demands are untouched.
