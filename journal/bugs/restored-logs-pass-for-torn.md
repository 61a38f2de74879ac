# A restored cluster's logs passed for torn

**Found by** an independent check of recovery and backups, on e6b48afd.

**Seen.** After an orderly stop and a reboot, a restored cluster's coordinators called their last write broken. With one host away, the operator had to give `--even-if-torn`. That recorded losses, expired the feed's cursors and left a gap in the archive.

**Cause.** A decision log's segments are filled with zeros beforehand, so a file that ends with its last frame counts as cut short. A restore writes its segment unfilled, with one blank page that the next frame overwrote. A disk that is short of room leaves segments unfilled too.

**Fix.** Such a log writes a blank page beyond any frame that reaches the end of an unfilled file. To fill the segment in the restore would have left the full disk, and clusters that are already restored. To drop the check would let a file that was cut between two frames pass for whole.

**Cost.** One more page is written for each frame, before the same sync, during an unfilled segment's first use.

**Test.** `log::tests::a_segment_that_was_left_unfilled_has_a_broken_end_only_if_it_is_cut_short`, in the storage crate. The script is [restored-logs-pass-for-torn.py](../../testing/defects/restored-logs-pass-for-torn.py).
