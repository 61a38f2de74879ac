# Full disks misdated a restore

**Found by** an independent check of the operator's tools.

**How it showed.** The catalog's disks were 97% full for 11 s while sales went on. A restore to 5 s before a seat's deletion lacked the seat.

**Cause.** A catalog that was short of space logged no dates, but issued timestamps.

**Fix.** It logs one [end](../dates.md#a-date-is-true-or-absent) from its reserve, so those seconds are refused.

**Test.** `undated::timestamps_have_no_date_while_the_catalogs_disks_are_nearly_full`, and those of [the same mistake's other triggers](entries-are-misdated.md).
