# A cancelled event with a slash in its name went on selling

**Found by.** An independent check that ran the guide's functions as written, on release 0.4.

**How it showed.** Cancelling "AC/DC" refunded no card, and later cards were charged.

**Cause.** The card recipes took the event to be the block's name up to its first slash.

**Fix.** `event_of` refuses a block with more or fewer than one slash, before a payment is created.

**Not chosen.** Splitting at the last slash gives the same silent error for a block such as `jazz/upper/left`. Listing a sale under every prefix would have "AC" refund the sales of "AC/DC".

**Test.** `tests/test_recipes_together.py`: `test_a_block_whose_event_is_unclear_is_refused_before_any_payment`.
