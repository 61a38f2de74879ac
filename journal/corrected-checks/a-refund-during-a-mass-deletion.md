# A refund during a mass deletion

`tests/test_mass_deletion.py` follows the manual's steps, which have [gained one](../bugs/shop-cannot-refund-a-withdrawn-seat.md): finish the refunds that have missed their seats.
The test takes that step, and demands that it frees only seats which the mistake had deleted. It now stages such a refund in every run, and no longer excuses a refund that is aborted. Its audit is unchanged.

This has had no review yet.
