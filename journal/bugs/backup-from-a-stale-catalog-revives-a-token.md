# A backup from a stale catalog revived a token

**Found by** an independent check of the operator's tools.

**Seen.** With two of the catalog's five replicas cut off, a backup taken three seconds after a revocation restored the token.

**Cause.** A backup waited for each decision log to reach a fresh timestamp, but for no place in the catalog's log, which has no marks.

**Fix.** It asks all of the catalog's replicas where their logs end, needs a majority's answers, and copies up to the furthest.

**Cost.** A frozen coordinator delays a backup by some seconds, and the backup's host must reach a majority of each coordinators' group.

**Test.** `archived_histories::a_backup_has_a_change_of_tokens_that_a_minority_has_not_heard_of`. The script is `testing/defects/backup-from-a-stale-catalog-revives-a-token.py`.
