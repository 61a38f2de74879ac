# A cart's due date in the conformance suite

**What changed.** `test_a_cart_lapses_whole_unless_it_is_paid_for` demanded that a timer be due exactly an hour after the date in its id. It now also takes an hour after an arrival that is at least 20 ms later than that date, and no later than the answer.

**Why it was wrong.** Since [old-id-lapses-a-cart-at-once](../bugs/old-id-lapses-a-cart-at-once.md), a timer counts from its arrival if its id is over 20 ms old. The test failed once on a busy machine, and its message was not kept.
On 76122f10, an id that was sent after 50 ms gave a due date 52 ms later than the test demanded.

**Is it as strict?** For a prompt arrival it is the same. Each client must still report the very millisecond, which is now compared with what another client reads.

**Review.** A model that wrote none of it read both, and found the old one wrong and the new one as strict.
