# The history checker accepted any date and any application

Since `54580917` it demanded only that an entry's `time` does not go back within a page, and erased `time` and `app` before comparing. The simulator has no API layer, so its entries had no dates at all.

**The change.** `check/dates.rs` demands that each commit has one date, that dates never go back in the whole history, and that each lies between 3 s before the first call and the moment when
anybody heard that timestamp or a later one. The bounds move only by what a majority of clocks were wrong together in that time, or in the 3 s before it, since readings linger.
Every simulated run that is finished now asks for the dates of all its clients' commits. `app` is compared like any other field. The recorded callers have no tokens, so it must be absent.

**Is it as strict?** It accepts two things more, which are both new behaviour. A null may follow a date. And a timer's `due` may be later than its id's date and its delay,
up to 3 s after its setter's answer by the fastest clock. An earlier `due` fails as before.

**Planted violations.** `testing/history/tests/dates.rs` has histories with an early date, a late one, two dates and a stranger's `app`. `testing/planted/date-never-ends.toml` restores the old mistake in the nodes.
On its first run it also found [a real one](../dates.md#a-date-is-true-or-absent).
