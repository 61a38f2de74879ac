# A replica installed a copy of an overruled history

**How it showed.** Seed 2000112 of the story `slog` failed once [recent pages](../recent-pages.md) had changed its timing. A shard never had a leader again.

**What happened.** One replica had lost its disk. A second refounded the shard with it, and offered it a checkpoint at index 22 of that era.
The third then refounded the shard again, and its own entry replaced index 22 in the first one's log. The copy arrived, and was installed, because only its index was compared with the log.
That replica's history now contradicted its leader's, so all three took it for a fork, and waited for an operator.

Both entries were empty, so no answer was wrong. If they had had rows, the table would not have been the one that its log describes.

**The fix.** An offer whose last entry has another term than the log has there is dropped, and the replica turns to its other peer.

**What is left.** Only that seed reaches this, for as long as its timing lasts. There is no script and no planted bug for it.

**Its sibling.** An independent check found the same hole where a replica fetches its missed log, and a script reproduced it. The entries had only to follow its table, so an overruled leader could supply them.
The founder then took its own disk for an old one. A chunk now counts only from a peer whose log ends in the same era. The script is `no_missed_log_is_taken_from_a_peer_that_a_founder_has_overruled`.
By reading, entries that were fetched before a refounding, and wait for room until after it, are still applied. They enter the outline, so the replicas should stop at a fork.
