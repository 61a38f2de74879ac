# The history checker accepted any date and any application

Since `54580917` it demanded only that an entry's `time` does not go back within a page, and erased `time` and `app` before comparing. The simulator has no API layer, so its entries had no dates at all.

**The change.** `check/dates.rs` demands that each commit has one date, that dates never go back in the whole history, and that each lies between 3 s before the first call and the moment when
anybody heard that timestamp or a later one. The bounds move only by what a majority of clocks were wrong together in that time, or in the 3 s before it, since readings linger.
Every simulated run that is finished now asks for the dates of all its clients' commits. `app` is compared like any other field. The recorded callers have no tokens, so it must be absent.

**Is it as strict?** It accepts two things more, which are both new behaviour. A null may follow a date. And a timer's `due` may be later than its id's date and its delay,
up to 3 s after its setter's answer by the fastest clock. An earlier `due` fails as before.

**Planted violations.** `testing/history/tests/dates.rs` has histories with an early date, a late one, two dates and a stranger's `app`. `testing/planted/date-never-ends.toml` restores the old mistake in the nodes.
On its first run it also found [a real one](../dates.md#a-date-is-true-or-absent).

**An independent check,** by reading, found the old rule too lax, and the new one stricter on dates that are present. It found three weaknesses, which are not mended:

1. A deadline may be late by the most that any one clock has been ahead since the run began. So the checker cannot see [carts that are 2 h late](../bugs/clock-step-stops-carts.md). The clocks during the call should bound it.
2. Null is accepted everywhere, even without a fault, or for a commit that has a date in another answer. The old rule refused a null after a date.
3. The 3 s for which readings linger, and the list of voters, copy the nodes' own rules. Since `da709364`, a majority of all coordinators, idle ones included, is an excuse too. That came after the check.

It is also too strict in one case. If exactly half of the clocks are fast, `behind_ms` is negative by their error, and a true date is refused.
