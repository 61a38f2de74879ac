# One wrong clock decided when ids expire

**How it showed.** A decision leader's clock went a year ahead, and its only callers left their ids to the server, which dated them alike. After a few retention periods, rightly dated ids
got 410, and went on doing so once the clock was put right. The same cause [expired outcomes early from the first start](fast-clock-at-first-start.md),
[kept them for years](slow-clock-keeps-outcomes.md), and [refused good ids](slow-clock-refuses-outcomes.md).

**Cause.** The horizon followed the leader's clock alone. Each coordinator judged "too far ahead" by its own, and dated new ids by it.

**Fix** (`crates/coordinator/src/shared/dates.rs`). The reminder that each coordinator sent to the catalog four times a second now goes to every coordinator, with its date. From those of the
last two seconds, each knows a date that a majority have reached and one that a majority have not passed. The true date is between them.

- The horizon is set, and makes up a lag, only as far as the first allows. It keeps pace with elapsed time unless the second forbids. So one wrong clock changes nothing even while another coordinator is down.
- An id gets 400 only if it is too far ahead of the second.
- Ids that the server makes have the agreed date. A coordinator that has just started waits for that, from a majority or from a peer that has had it.

The majority is of all the coordinators, since two wrong clocks of twelve could be most of one group.

A period may again make up any lag at once, but not a jump that its leader has seen the clocks make, until that has lasted for three periods. [That had been capped](../outcomes-after-an-outage.md), and its two tests eased. They are as they first were.

**Test.** `testing/sim/tests/scripted/clocks.rs`, of which nine stories fail without the fix, the unit tests in `horizon.rs`, and
`an_id_that_the_server_makes_has_the_clusters_date_and_not_this_machines`.

**Cost.** With twelve coordinators, each sends 48 small messages a second, where it sent 12 or 20. The reminder and the decision log's record of the time have new formats. A commit without an id
waits for up to a quarter of a second after a coordinator's start.

**What is left.** If *most* clocks are far ahead for three retention periods, or across a restart, and every id is then too for [over a period and a half](../outcomes-after-an-outage.md), that cannot be told from an outage, and the horizon follows.
While no majority of all the coordinators can be heard, an id from the far future is accepted. A coordinator that has never had the date [goes by a decision group's log](no-date-after-a-restart.md).

**Attempts that failed.** An id that no clock in reach spoke for first got 503. In `storm` seed 5016268814786 a leader heard only three of seven coordinators, and such an id had no answer for 32 s.
A majority's jump was at first believed at once: in `slog` seed 447437670274, two clocks of three and a period's only id were ahead together, and ids expired early.
The date first had a message of its own. That worked, but changed the course of three scripted tests, and the reminder was there already.

**Checked.** An independent check ran five coordinators with two wrong clocks, the leader's among them: 400 days out either way, from the start and jumping, and then with a right one killed.
No id was refused, and outcomes lasted 4.0 to 4.6 s of 4. It found two things, which are fixed and have tests. A coordinator that had just started, or that heard only one other, dated new ids by its own
wrong clock. And a leader whose clock *ran* fast kept forgetting the others' dates, so nothing expired. The recorder's faults of clocks break no promise.

An independent check ran its script once more, unchanged, after the fix, and it passed.
