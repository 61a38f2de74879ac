# The archiver missed an accepted loss

**Found by** an independent check of backups and the feed.

**Seen.** After a shard went on empty, `verify` listed instants that `restore` refused. After the catalog did, no dates were copied and no base was taken. No alert fired.

**Cause.** Nothing in the archive looked at losses. The catalog's log has no marks, so a shorter one seemed only to be behind.

**Fix.** The archiver asks every replica for its losses every 2 s, and takes a base after a new one. A shorter log in a later term is of another history. The audit ends a base at the first commit after a loss. An archiver that lacks a base and fails to take one keeps its hold still, which raises the alert. [The design](../one-history-for-each-base.md) has the options.

**What that missed.** Under load the catalog's case still failed 5 runs of 9, with no base in 25 s. A base that began just before the new chain waited for the emptied catalog to reach the old chain's index. A base is now given up as soon as its chain ends: `archived_losses::a_base_does_not_wait_for_an_emptied_catalog_to_reach_its_old_index`.

**Cost.** The instants from a loss to the next base are refused, though some used to restore. The question needs cluster version 15.

**Test.** `archived_histories::a_running_archiver_takes_a_new_base_after_any_groups_loss`, and its neighbours. The script is `testing/defects/archiver-misses-an-accepted-loss.py`.
