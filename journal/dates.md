# The dates of commits

Timestamps count, and say nothing of the date. Once a second the catalog logs a *mark*: a timestamp that belongs to no commit, with the majority's
date. An entry's `time` is looked up from its timestamp when it is read, and a date is turned into a timestamp the same way.

A date in each commit would be finer. But it would cost bytes on every checkout, and dates from different coordinators would not sort in commit order,
so a statement would not be a range. The price of marks is that reading entries needs the catalog.

**What it uncovered.** The catalog's log used to stand still in a quiet cluster. Now a machine that returns on an old disk has always forgotten some
of it, and in `gone_back` that forked the log. The first fix marked such a machine's other replicas as lost, and failed `slog` seed 5309332326017.
Now a leaderless replica of the catalog only stands back while a decision replica beside it is exposed.

## A date is true or absent

A mark used to date every later timestamp until the next mark, however long that took. So [four](bugs/entries-are-misdated.md) ordinary faults backdated sales.

**Ends.** A leader that has not known the date for 0.75 s logs its last second again. What follows such an *end* has no date.

**Current marks.** An end can be lost with its leader. So timestamps are issued only while each mark that could be the term's last (the applied one, the last of
the entry under way, and the newest) is an end, or is under 3 s old by the latest date that the clocks allow.

| option | why not |
|---|---|
| A new kind of record for an end | It needs a cluster version, so dates would be wrong until an upgrade is finished. 372662da reads a repeated second as it read a missing one. |
| Leave the last second of every term undated | Its dates have been told by then, and an answer must never change. |
| Stop selling while the date is unknown | One slow clock and one crash would stop the cluster. |
| Date by the leader's own clocks while they agree with each other | If both leap, the calendar is ahead for good. |
| Date a spell afterwards, from elapsed time | Its entries have been read as null meanwhile. |

**Late readings.** That latest date allows for [the time that each reading may have taken](bugs/dead-coordinators-reading-misdates-a-sale.md).

**What failed.** Counting half of the clocks for everything failed `lasting::coordinators_that_restart_while_half_are_away_can_date_an_id`, so ids still go by a majority.
Dropping each reading that fell behind its sender's last delayed the horizon's return, and failed a test in `clocks`. Now only the upper bound for dates is held up, for 0.3 s.
The first version also stopped commits for 0.75 s when every clock was put back, which made outcomes expire late. The end is now logged before the last mark runs out.

**Cost.** If the catalog's log takes nothing for 3 s, reads stop too, where they used to go on. Losing the date can hold up timestamps once for 0.75 s.
With an even number of coordinators, of which exactly half are up and all of those wrong alike by under three hours, dates and timers follow them.
At first they followed by any amount, until [the checker](corrected-checks/dates-are-bounded.md) found a commit dated a year ahead.

## When too few clocks are heard

- The coordinators tell each other their dates four times a second. A reading counts only if it answers a question within 2 s, so one that a pause or a link has held up is never taken for the present. A coordinator with such answers from no majority makes its timers a second longer.
- Idle coordinators count too, unless no majority of all is heard. Then only those that hold a replica do, since a replaced one may be gone for good.
- One that has started and hears no majority dates its ids by a decision group's log. So does one that starts among too few clocks to outvote a wrong one, unless the catalog has logged that clock's error. It counts timers from the later clock.
- If the two differ by over three hours, or a quarter of `outcomes_s` if that is less, commits that set timers wait for another coordinator. They also wait for 2 s after a step of its own clock that no majority outvotes.
- Time for which every coordinator was suspended does not count for timers or pins. Old versions expire by elapsed time alone.
