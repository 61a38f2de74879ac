# Two buyers' orders of one name lost a refund, and shared a seat

**Found by.** An independent check that ran the guide's functions as written, on release 0.4.

**How it showed.** With an "order-1" each, `cancel_event` kept one buyer's money in silence. If staff freed a held seat, both buyers paid for it.

**Cause.** An order's name is unique only in its buyer's partition. The recipes used it alone as a seat's value, and as the key of the event's list and of the e-mail index. An order named `free/10` would also have left its seats on sale.

**Fix.** `full_name` joins both names as a JSON array, which no two pairs share and no free seat has. Every recipe uses it. The order comes first, so lists sort as they did: with the buyer first, a test of the refund's pages failed.

**Not chosen.** Refusing the second order would turn away an honest buyer. Checking the seats' versions in the payment leaves the timer, whose release goes by the value and would free the other buyer's seat.

**Test.** `tests/test_recipes_together.py`: `test_every_way_to_pay_is_refunded_once_whatever_the_names`, and the two about freed seats.

**Cost.** Both names must fit a claim's 256 bytes. A program that takes up the new recipes must convert its lists and open holds.
