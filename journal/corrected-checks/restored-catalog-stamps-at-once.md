# A planted mistake was masked by the wait for a date

`testing/planted/restored-catalog-stamps-at-once.toml` lets a restored catalog issue timestamps before it is in use. Since `b7bb69d1` they also wait for a date, so its test passed, and a second edit was added to remove that wait.

**An earlier check,** independent and by reading, found that this no longer showed the first guard to be needed. It still is, since nothing waits for a date if the calendar's last mark is an end.

**The change.** The file has only its first edit again. `losses::nor_does_one_that_is_restored_to_an_undated_spell` is the old test on such a calendar. The old test stays.

**An independent check** of this change, by a model that read the code and ran nothing, found the old planted mistake wrong and the new one stricter. The old test was sound, but with two edits it showed only that both guards could not go together. A catalog that is not in use makes no marks, and `admit_stamps` takes an end as current, so on such a calendar `is_in_use` alone holds timestamps back. Both tests share the old faults, timing and assertion. The one added step, which stops holding messages, does nothing in the old test.

The new test does not assert that the backup's last mark is an end. Only a run with the planted mistake shows that it gets there, and this check made none.
