# A planted mistake was masked by the wait for a date

`testing/planted/restored-catalog-stamps-at-once.toml` lets a restored catalog issue timestamps before it is in use. Since `b7bb69d1` they also wait for a date, so its test passed, and a second edit was added to remove that wait.

**An independent check,** by reading, found that this no longer showed the first guard to be needed. It still is, since nothing waits for a date if the calendar's last mark is an end.

**The change.** The file has only its first edit again. `losses::nor_does_one_that_is_restored_to_an_undated_spell` is the old test on such a calendar. The old test stays.
