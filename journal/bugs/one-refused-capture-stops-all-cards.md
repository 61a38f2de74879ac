# One closed card stopped the settling of all others

**Found by.** An independent check that ran the guide's functions as written, on release 0.4.

**How it showed.** 2 of 19 good payments were captured, however often `settle_cards` ran.

**Cause.** It read the queue's first page, and deleted that only when every step in it had worked.

**Fix.** It reads the whole queue at one snapshot, and deletes each step as it is done. A failure skips only that payment's later steps, so no refund goes before its capture, and is raised at the end.

**Not chosen.** Skipping failures within one page jams again at a hundred closed cards. Deleting a failed step would lose a capture whose answer was only late.

**Test.** `tests/test_recipes_together.py`: `test_more_than_a_page_of_refused_cards_hold_up_no_other`.

**Cost.** One commit for each step, beside the call to the provider.
