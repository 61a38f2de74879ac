# One wrong clock decided when ids expire

**How it showed.** A decision leader's clock went a year ahead, and its only callers left their ids to the server, which dated them alike. After a few retention periods, rightly dated ids
got 410, and went on doing so once the clock was put right. The same cause [expired outcomes early from the first start](fast-clock-at-first-start.md),
[kept them for years](slow-clock-keeps-outcomes.md), and [refused good ids](slow-clock-refuses-outcomes.md).

**Cause.** The horizon followed the leader's clock alone. Each coordinator judged "too far ahead" by its own, and dated new ids by it.

**Fix** (`crates/coordinator/src/dates.rs`). The reminder that each coordinator sent to the catalog four times a second now goes to every coordinator, with its date. From those of the
last two seconds, each knows a date that a majority have reached and one that a majority have not passed. The true date is between them.

- The horizon is set, and makes up a lag, only as far as the first allows. It keeps pace with elapsed time unless the second forbids. So one wrong clock changes nothing even while another coordinator is down.
- An id gets 400 only if it is too far ahead of the second. If too few clocks have been heard and none speaks for it, it gets 503.
- Ids that the server makes have the agreed date.

The majority is of all the coordinators, since two wrong clocks of twelve could be most of one group.

A period may again make up any lag at once. [That had been capped](outcomes-after-an-outage.md), and its two tests eased. They are as they first were.

**Test.** `testing/sim/tests/scripted/clocks.rs`, of which nine stories fail without the fix, the unit tests in `horizon.rs`, and
`an_id_that_the_server_makes_has_the_clusters_date_and_not_this_machines`.

**Cost.** With twelve coordinators, each sends 48 small messages a second, where it sent 12 or 20. The reminder and the decision log's record of the time have new formats.

**What is left.** If *most* clocks and every id are far ahead for a whole retention period, that cannot be told from an outage, and the horizon follows. It used to take about three periods.
A coordinator that has just started dates ids by its own clock until it has heard the others, which takes up to a quarter of a second.

**An attempt that failed.** The date first had a message of its own. That worked, but changed the course of three scripted tests, and the reminder was there already.

**Checked.** No independent check has tried to break it yet.
