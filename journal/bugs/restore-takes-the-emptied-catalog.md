# A restore took the emptied catalog

**Found by** an independent check of the fixes to backups.

**Seen.** The catalog went on empty, and the archiver took a base. A restore to before the loss then had no date on any ledger entry.

**Cause.** The whole catalog came from the newest base, so that revoked tokens stay revoked. The calendar came with it.

**Fix.** Tokens still come from the newest base. The calendar comes from the newest whose catalog has had no loss since the restored base. Always taking the restored base's own would be simpler, but a later base may have the dates of a chain's last commits, which that chain lacks.

**Older bases.** A base records losses only [from cluster version 15](feed-hides-a-loss-before-the-upgrade.md). With an earlier one, the calendar [comes from its own chain](old-base-loses-its-dates.md).

**Test.** `archived_losses::an_instant_before_the_catalogs_loss_has_its_own_dates_and_the_latest_tokens`. The script is `testing/defects/restore-takes-the-emptied-catalog.py`.

**What failed.** Comparing each base with the one before missed the loss in a cluster whose only base was from its first seconds.
