# Any spell of fast clocks excused a firing

**Why the checker was wrong.** It added the most that a majority had been ahead, at any time in a timer's life, to the time by which it had fired. So clocks that were put right long before they showed the deadline excused it.
And with exactly half of the clocks wrong, it [refused a true date](dates-are-bounded.md).

**The change.** A majority must have shown the deadline at one moment. Half of the clocks no longer move a bound past the true date. `testing/history/tests/dates.rs` has a case for each.

**Is it as strict?** The first is stricter. The second also accepts, with exactly half of the clocks wrong, the dates between theirs and the true one.

**In the scripts,** `Clocked.harm_of` ended in an error at a payment without a date. It now lists that as harm.

**Not changed.** The checker was [thought](../bugs/majority-of-wrong-clocks.md) not to count a resumed machine's clock as wrong. `steps::the_checker_counts_the_clock_of_a_resumed_machine_as_wrong` stages those clocks, and it does.

An independent check, by reading, accepted the checker's change, and did not look at the scripts'. It noted that a majority's step still excuses a firing, so only `scripted/steps.rs` would catch a broken stopwatch.
