# A full list of losses hid the next one

**Found by** an independent check of recovery and backups, on e6b48afd.

**Seen.** A shard lost its disks under load, and the vouch left 64 notes, one for each commit that it skipped. Its next loss was not listed, and the archiver took no base. Later sales could not be restored. After an election, the restore exited with 0 and mixed two histories. In the simulator, a decision group with a full list also let the feed pass over a sale.

**Cause.** The notes have two jobs. They tell an operator what to repair, for which 64 are enough. Their ids also name the group's history to the archiver, the audit and the feed, and for that none may be missing.

**Fix.** The limit applies only to the second and later commits or gaps that one vouch passes over. Every vouch that loses anything leaves a note, so it changes the name. To exempt only the notes that name no commits would not do, since a halted shard's vouch leaves no other kind. A separate name would have to be stored and spread just as the notes are.

**Cost.** A list can have more than 64, by a note or two for each vouch. A loss that an earlier build dropped stays unknown, so the changelog asks for a backup.

**Tests.** `archived_losses::a_full_list_hides_no_loss_of_a_shard_from_the_archiver` and `a_full_list_hides_no_loss_of_a_decision_group_from_the_feed`. The script is [full-list-hides-a-loss-from-the-archiver.py](../../testing/defects/full-list-hides-a-loss-from-the-archiver.py).
