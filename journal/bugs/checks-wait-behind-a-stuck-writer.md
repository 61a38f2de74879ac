# Checks waited behind a writer that could not move

**Found by** an independent check of the API.

**How it showed.** Every sale checked one flag. One sale was parked, since its decision group was down, and the others went on. Then a client kept trying to write the flag. Sales fell from about 600 in 8 s to 4 or 5, and half got `busy`.

**Cause.** As in [credits-wait-behind-a-stuck-debit](credits-wait-behind-a-stuck-debit.md), a key belongs to its waiters before any newcomer. That fix took a waiter's priority away behind a parked addition, but not behind a parked check or range.

**Fix** (`Locks::lane_for`). Whoever waits to write or add to a key that a parked branch checks has no priority. It gets that back once the branch has ended. Checks have no owners in the lock table, so each key counts those that came after the last parking.
Only the order of waiters changes, and not which claims exclude each other.

**Cost.** Twelve more bytes for each checked key. In the two seconds before the group is parked, checks still queue behind the writer, and an interactive transaction that is queued by then may still get `busy`.

**Test.** `parked_keys::a_check_passes_those_that_wait_to_change_a_key_that_a_parked_sale_checks`, with the planted `check-queues-behind-a-stuck-writer`. The script is `testing/defects/checks-wait-behind-a-stuck-writer.py`.
