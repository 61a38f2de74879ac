# A damaged log revived a token

**Found by** an independent check of backups and the feed.

**Seen.** A restore `--without` a log file accepted a token whose revocation two later bases had.

**Cause.** It passed over every base and segment beyond that file.

**Fix.** The catalog comes from the newest base, wherever the log ends. Revocations are also taken from every intact segment after it, beyond damage and gaps too. The restore warns that the lost files may have had others.

**Test.** `a_token_stays_revoked_though_a_restore_does_without_earlier_log` in `crates/cli/tests/cluster/backups.rs`. The script is `testing/defects/damaged-log-revives-a-token.py`.
