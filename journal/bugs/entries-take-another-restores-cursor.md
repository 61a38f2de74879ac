# A ledger's entries took another restore's cursor

**Found** by an independent check of upgrades and healing, from an earlier tester's lead.

**How it showed.** One archive is restored twice, as the steps after a mass deletion have it. A reader has an `after` from the restore that drew the later terms, and goes on in the other. `ledger.entries` answers 200 with no items, whatever is paid. The feed answers 410 to the same timestamp.

**Promise.** In a restored cluster, "earlier snapshots, pins and cursors, another restore's too" are expired.

**Cause.** [The fix for the feed](second-restore-takes-old-cursors.md) asks `is_of_another_restore` of snapshots, pins and the feed's cursor. The bounds of `ledger.entries` are only compared with keys, and this one is above every entry that the cluster will write.

**Fix.** A read's plan has the latest cursor among its pages of entries, and the gateway treats that as it does the snapshot. The field is never encoded. A bare timestamp in `before` is let through, since it may be a mere upper bound.

**Cost.** None.

**Test.** `test_a_ledgers_entries_refuse_the_cursor_of_a_restore_with_later_terms`. The script is [`entries-take-another-restores-cursor.py`](../../testing/defects/entries-take-another-restores-cursor.py).
