# One lost write could cost a replica its whole table

**Found** by reading, in an independent check of the seals, and then shown in the simulator.

**How it showed.** A disk lost its last write in a power cut. That frame had recorded a merge, whose inputs were already gone. The start read the checkpoint before it, missed those runs, and set everything aside.
One replica is rebuilt from its peers, but the disks of a group can all lose their last write in one power cut.

**Cause.** Promises waited for a frame's seal, but removals only for its sync.

**Fix.** A frame with a checkpoint or a cut gets a seal. Only then are old runs removed or trimmed, and old frames overwritten. A file that has left the log's pool likewise stays until a sealed frame no longer counts it.

**Cost.** At most one more frame for each checkpoint and each step of a merge, and none on a busy log. Room comes back one sync later.

**Test.** `sealing::a_table_outlasts_the_last_write_at_the_moment_that_a_merges_inputs_go`.

## The same after a restart

**Found** by reading that fix, and then shown in the simulator. It has not been staged on real processes.

**How it showed.** A node was restarted between a merge's frame and its seal, and lost that frame in a power cut before it wrote another. The next start found no table.

**Cause.** A start removed at once every run that the last checkpoint did not name, whether or not that was sealed.

**Fix** (`crates/replica/src/durable/superseded.rs`). A start takes up the unsealed record as the last life left it. The runs that the last sealed checkpoint names, and the frames that it needs, stay until the seal, which every start writes.
Other leftovers still go at once, since a full disk may need their room for the seal.

**What the first patch missed.** It passed every script and 200 seeds, but a review found two more cases.

- It kept the runs only if the witness vouched for the log. After a reboot they were set aside at once, and a second power cut cost the table as before.
- It still released the log's old frames at once, so the seal itself could go over them. If that write was torn and the one before it lost, the log had no beginning.

Without a witness the log may be old, and a name in it may have been used again since. So a run counts as superseded only if its summary has the checkpoint's hash. After an accepted loss it is set aside, and not removed.

**Cost.** After such a start, room comes back and merges resume one sync later.

**Tests.** `sealing::and_after_a_restart_between_the_merges_frame_and_its_seal`, `and_after_a_reboot_there`, and `a_start_overwrites_no_frame_on_the_word_of_a_cut_that_is_not_sealed` in `recovery.rs`. The planted bug is `start-frees-superseded-runs`.
