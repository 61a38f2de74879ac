# Whose history a directory or an archive has

An independent check acted as an operator who rehearses a restore, guesses an instant wrongly, and runs two archivers. The simulator had found none of this.
Each fault below showed every time. The tests are in `crates/cli/tests/cluster/backups.rs`.

## Two restores into one cluster file

Both tries' directories had the same owner, term and index. One host kept the first try's, every group was "all sound", and a paid seat was sold again.

| option | verdict |
|---|---|
| A random mark in the cluster file, which the fingerprint covers | Chosen. Disks and peers already check the fingerprint, and a node on an empty disk has the mark too. |
| A mark in each replica's history | It finds a stale replica, but not a whole group that is stale. |
| A mark made from the archive and the instant | A rehearsal of the same instant has served since, and differs. |
| A new cluster id | The certificates name the id. |

A file that has a mark is refused, and not marked anew. Its cluster may be serving, and those disks cannot be opened without the mark.

## An archiver that said "every commit", and had none

- **The archive was of the rehearsal**, whose timestamps were higher. So it was "resolved" beyond every fresh timestamp. The mark is now part of the archive's identity. And a fresh timestamp below what was archived before it was asked for is an error, whatever the cause.
- **The archiver had been paused** while another took bases and pruned. Its next number was free again, so it wrote there, and set `head` back. A place offers no conditional overwrite in a directory, so `head` can always go back.
  Readers now look for the end from the newest base on. A writer lists the bases after each segment, and looks for the end again if there is a new one. To check that the segment before is still there would not do, since pruning removes files in any order.

An archiver that was paused between listing the bases and writing its own, for so long that this number was taken and pruned, left a base without files, and `verify` failed.
The writer cannot put that right, since it may be killed just afterwards. So pruning first writes `pruned/N`, and readers ignore any base below that. To leave a tombstone for each base would have made older builds refuse the archive.
By reading, a pause just before the listing could also give a base that begins before the one which it follows, in log that may have been pruned. That is now tried again. No test forces it.

## Smaller ones

- An archive recorded at its beginning whether the cluster was secure. After `rekey`, its restore had no tokens. Each backup now brings that up to date, and the retention too.
- The feed gave amounts beyond 2^53 as bare numbers, which JavaScript and `jq` round. They are now strings. A field beside the number, as other answers have, would have kept a line from being sent again.
- The feed asked for a fresher watermark at each try, and waited 0.45 s for it in a group of three. So it stood still behind any group that was slower. This was found by reading, after one stall on an overloaded machine whose logs were lost.
- The Rust client's feed called only the coordinators that it began with.

## A restore's memory

1.4 GB of documents of 60 KB, which pack fortyfold, were archived from a `small` cluster. Each figure is the peak of one run.

| the archiver | before | after | the cause |
|---|--:|--:|---|
| kept up | 923 MB | 134 MB | The builders' queues were bounded by a count, and each branch kept its whole entry. |
| was paused throughout | 762 MB, with that fixed | 145 MB | A whole segment was unpacked before any of it went on. |

What one group's log has beyond a segment's resolved timestamp still waits unpacked, up to 8 MB as packed. To carry it over packed would make the order of a builder's items depend on where the archive ends, and a resumed restore relies on that order.

Nothing else was found with a million keys in one partition, nine tenths of them deleted, half a million entries in two accounts, `--parts` from 1 to 1,024, or a restore that was killed ten times. Backups, `verify` and exports stayed under 80 MB.
