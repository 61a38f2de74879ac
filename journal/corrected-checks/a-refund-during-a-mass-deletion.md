# A refund during a mass deletion

`tests/test_mass_deletion.py` follows the manual's steps, which have [gained one](../bugs/shop-cannot-refund-a-withdrawn-seat.md): finish the refunds that have missed their seats.
The test takes that step, and demands that it frees only the seats of orders that the mistake had robbed of a seat. It now stages such a refund in every run, and no longer excuses a refund that is aborted. Its audit is unchanged.

An independent review, by reading, found the change justified, and looser in one place: the step went by seats' names, so it would have mended a second buyer's faulty refund too. It now goes by the orders whose seats were deleted, as the review asked. Nobody has read that last edit.
