# A short pause misdated a sale

**Found by** an independent check of the fixes for dates and orders.

**How it showed.** The coordinators were paused for 1.8 s. Sales that were sent at its end were placed before a second which had begun 1.3 s before their call.

**Cause.** The catalog's leader issued timestamps under any mark of up to 3 s ago, before it had heard the clocks again.

**Fix.** A leader that has had no turn for 0.5 s works out from the elapsed time which second it is. Timestamps wait until that second's mark is applied, for 0.5 s at most.

**Cost.** That wait. The promised bound stays 3 s, since shorter pauses, slow logs and clocks that differ can still date a commit a little early.

**Test.** `undated::so_has_a_sale_at_the_end_of_a_short_one`.
