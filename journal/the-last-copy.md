# Never delete the last copy

**Problem.** An operator freed a full disk by deleting the files called `log-*`. The list of a table's
runs is a record in the log, so the next start found an empty list, took every run for the leavings of
a crash, and deleted them. Done on all three replicas, that destroyed the shard.

**Decision.** A start deletes a file only on proof, which is a witness that agrees with the log.
Without it, files are renamed, and they are removed only when the group has made up for them, or
[a checked copy needs their room](bugs/repair-deletes-last-good-copy.md).

**Why it was missed.** The simulator harms one replica of a group at a time, or puts back whole old
directories. The fuzzer did delete files, but from one replica, and the other two then rebuilt it. Every
check asked whether the cluster gave right answers. None asked what was still on a disk while the
cluster, rightly, gave none.

**Others of the same kind.** We went through every call that removes, renames over or overwrites a file.

| the guess | what it could destroy | now |
|---|---|---|
| A run that the log does not name is waste. | The table. | Set aside, unless the witness vouches for the log. |
| A log that reads without a gap is whole. | After a reboot, with only its newest file deleted: the newest runs. | Every frame says how many files the log has. With fewer, the replica counts as having lost data. |
| The name `damaged-run-0` is free. | What an earlier damage had set aside, if a second came before the repair. | Each occasion has a number. |
| A replica that is sound has been repaired. | Everything set aside, when an operator vouched for the empty directory that took its place. The third replica then caught up with the empty ones, and deleted its files too. | A vouch for a replica that has lost data is remembered by the whole group, which then [keeps what it had set aside](bugs/vouch-stops-later-copies.md). |
| A record or an identity that cannot be decoded is damage. | One replica after another, in a rolling upgrade to a build with other encodings. | It has passed its checksum, so it is another build's. The node refuses to start. |

**Options that were argued, not built.**

- *Refuse to start when the log is missing.* It is the simplest, but one replica's accident would then need
  an operator, though the other two can repair it.
- *Never remove what is set aside.* Every repair would leave a second table on the disk.
- *Keep the list of runs in a second file,* so that the table can be opened without its log. The group would
  still lack its latest commits and its votes, and two places could disagree. A command that salvages
  runs offline would serve the same case, and does not exist yet.

**What is left.** A log file that is cut short or zeroed, rather than deleted, looks like an old disk after a
reboot. One such replica is put right by the others. If it is done to all, the shard
[halts](a-whole-group-on-old-disks.md), but the runs that the shortened logs do not name are removed.
