# An explanation called a healthy shard silent

**Found by.** An independent check that followed the guide, on release 0.4.

**How it showed.** Buyers who timed out in line heard that the shard "was silent": at a timeout of 50 ms, and 25 to 40% of a crowd.

**Cause.** Only the shard's sweep said what a branch waited for, after 50 ms and for 128 branches at a time. The leader ignored `Queued`, which comes at once.

**Fix.** `Queued` now counts as a wait for an unnamed key. Of several shards that have not voted, one that has said nothing is blamed first. One that has had under 100 ms is not called silent at all.

**Test.** `test_a_shard_that_has_put_a_checkout_in_line_is_not_called_silent` in `tests/test_explanations.py`.

**Cost.** One store to the attempt for each branch that is queued, and no allocation.
