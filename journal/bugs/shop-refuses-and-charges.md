# The example shop refused a buyer and charged them

**How it showed.** A checkout was delayed in the network. The buyer tried again, was told that there was not enough money, topped
up, and was then charged by the first try. And one event's shop refunded another's order from its own account.

**Cause.** Each checkout had a new id, so the refusal of one said nothing about another that was still on its way. `refund` never
looked at the order's event, and nor did `checkout` at the hold's.

**Fix.** Each checkout is conditional on a counter of its hold's refusals. Before the shop refuses, it adds to that counter, which
stops every try that is on its way, and then reads the order. A call that is stopped while its buyer still waits reads the counter
and tries again. Holds and orders name their event. [The guide](../../docs/guide.md#what-to-do-on-unknown) had the same gap in its
advice.

**Test.** The last three tests of `tests/test_ticket_shop.py`.

**Cost.** A checkout has one more operation. A refusal costs a second commit and leaves a counter behind.

**Not chosen.** One id, saved with the hold, is simpler. But an id has one outcome, so a buyer who was short of money could never
pay for the seats that they hold, and a new id would have to be saved somewhere that every process sees.

**Checked.** An independent check lost the answer to each of a checkout's commits. For the one that counts a refusal,
`OutcomeUnknown` got out with that commit's id, and resolving it said "committed" of a sale that never was. The shop now raises
`Unavailable` there.

An independent check ran its script once more, unchanged, after the fix, and it passed.
