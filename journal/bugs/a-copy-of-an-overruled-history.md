# A replica installed a copy of an overruled history

**How it showed.** Seed 2000112 of the story `slog` failed once [recent pages](../recent-pages.md) had changed its timing. A shard never had a leader again.

**What happened.** One replica had lost its disk. A second refounded the shard with it, and offered it a checkpoint at index 22 of that era.
The third then refounded the shard again, and its own entry replaced index 22 in the first one's log. The copy arrived, and was installed, because only its index was compared with the log.
That replica's history now contradicted its leader's, so all three took it for a fork, and waited for an operator.

Both entries were empty, so no answer was wrong. If they had had rows, the table would not have been the one that its log describes.

**The fix.** An offer whose last entry has another term than the log has there is dropped, and the replica turns to its other peer.

**Test.** `refounding::a_copy_from_before_a_refounding_is_not_installed_after_it`, and the planted bug `copy-of-an-overruled-history`.
The missed log had [two faults of the same kind](missed-log-of-an-overruled-history.md).
