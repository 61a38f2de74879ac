# Writes were refused for room that the log had given back

**Fixed.** `cramped::upkeep_does_not_take_the_last_room_of_a_log` failed at the 37th of its 40 preparatory commits after one change of timing, and passed again after the next.

**How it showed.** A shard whose leader's disk was about 80% full aborted a write as `disk_full`.

**Cause.** While the log is written again, the disk has some entries twice. A reading at that moment found the replica tight. It had lent its runs, so it counted as short.
The old files went within milliseconds, but nothing read the free space again until the next regular reading, up to 100 ms later.
On four seeds the first refusal came at commits 43, 45, 49 and 61, and in three of them just after the log had shrunk. So the script passed whenever the third rewriting came after its 40th commit.

**Wrong guess.** That a busy group's extra tallies had added frames. The shard was asked for 22 in a run that failed, and in one that passed.

**Fix.** A replica that is short reads the free space again whenever a chore ends, such as the removal of files. That alone moved the first refusals to 57, 58, 49 and 62: on one seed the write came during the rewriting.
So being tight with lent runs no longer begins to count as short while entries are being moved, or while their old files wait for a seal. The reserve counts as before.

**Test.** `cramped::no_write_is_refused_for_the_room_that_writing_the_log_again_has_given_back` catches `freed-room-is-seen-late`. It shares the older script's first steps, which are unchanged.
