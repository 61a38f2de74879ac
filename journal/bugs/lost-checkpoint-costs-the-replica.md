# One lost write could cost a replica its whole table

**Found** by reading, in an independent check of the seals, and then shown in the simulator.

**How it showed.** A disk lost its last write in a power cut. That frame had recorded a merge, whose inputs were already gone. The start read the checkpoint before it, missed those runs, and set everything aside.
One replica is rebuilt from its peers, but the disks of a group can all lose their last write in one power cut.

**Cause.** Promises waited for a frame's seal, but removals only for its sync.

**Fix.** A frame with a checkpoint or a cut gets a seal. Only then are old runs removed or trimmed, and old frames overwritten. A file that has left the log's pool likewise stays until a sealed frame no longer counts it.

**Cost.** At most one more frame for each checkpoint and each step of a merge, and none on a busy log. Room comes back one sync later.

**Test.** `sealing::a_table_outlasts_the_last_write_at_the_moment_that_a_merges_inputs_go`.
