# A witness that was deleted under its node

Fixed. The end of a login can empty the runtime directory. The node went on writing to a file with no name, and its next orderly restart counted as a reboot. With another replica away, its group then waited for an operator.

The kind is any file that a running node needs again, and that is removed or replaced meanwhile.

| what | what happened | now |
|---|---|---|
| A witness, or a directory above it | As above. | A thread looks four times a second, and once more at the exit, and writes it again. |
| A replica's directory, or the data directory | The node wrote its identity into the directory that had taken the place, which was another node's. It could have deleted files there by name. | Every use of a name first compares the directory's inode. The node restarts, and the start checks what is there. |
| A file of the log, or the identity | It was written again only when the scrub came to it, which takes a day on a large table. A power cut before that lost the log. | Every read of the scrub, a few seconds apart, also lists the directory. |
| The program | A node that had to restart itself ended instead. | It runs `/proc/self/exe`. |
| A run of the table | The scrub finds it, and the replica is rebuilt. | Unchanged. Its open file still serves, and it cannot be written again from memory, so haste would only stop all replicas at once if all had lost it. |
| The cluster file and the keys | They are read only at a start, which says what is missing. | Unchanged. |

**Options for the witness.** To check its name in every sync would put a walk of the path on each commit's way. To check only at the exit would miss a kill. A thread does neither.

**Traps.** A directory that was only moved away can be moved back, with a stale witness whose times look right, so the old file is emptied first. And a copy that was found at the start must not be written again, or it would pass for an original.

**One directory.** The witness fell back through four places, which differ between a login, `sudo` and `cron`, and a stale one in any of them could speak for an old disk. The data directory now records the place.
While the witnesses are there, a start without `LEDGERLINE_RUNTIME_DIR` follows the record, and one that names another removes them first, or is refused if it cannot.
The first version always refused. That broke the recorder, which forms a cluster in one runtime directory and then gives each node its own, and would have broken any operator's script that does so. Removing them leaves no stale witness either, so the recorder is unchanged. The record is in a subdirectory, because several tools take every entry of a data directory for one.

**The record goes back with the disk.** An independent check moved a disk away, ran the node on an empty one with another `XDG_RUNTIME_DIR`, and put the first disk back. Its record led to its own stale witness, and the replica started as sound.
f7c2f21 took the same disk for lost. A start now also looks in the place that its environment names, in `/run/user/UID` and in `/dev/shm`. If several places have witnesses, it keeps the first, marks those as copies, which can only speak against a disk, and removes the rest.
To believe the latest by its date would trust the wall clock. Another user's place, or one that is neither recorded, named nor a default, is still not found. Only the other replicas' marks cover those.

Tests: `removed_files.rs` on real processes, and `scrub::a_deleted_log_and_identity_are_written_again_without_waiting_for_their_turn`. All five failed before the fix.
