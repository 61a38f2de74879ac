# Commits without an id got 504 while one clock was wrong and one coordinator away

**How it showed.** By reading, and then in the simulator. Three coordinators stop, and two start again, one of them under a wrong clock. Every commit that left its id to the server got 504 until the third was back.

**Cause.** The server dates an id only once [a majority of the clocks agree](fast-clock-expires-outcomes.md), or a peer remembers that they did. Two that disagree cannot say which is right.

**Fix.** A decision group's log has a date too: its horizon, plus the retention. Leaders put that in their reminders. A coordinator that has no agreed date uses it, kept between the clocks that it hears.
It is behind by the outage at most, so the id has not expired, and is ahead of no right clock. The id [holds the horizon back](../outcomes-after-an-outage.md), so its outcome is kept for the full time.

**Test.** `clocks::a_coordinator_can_date_an_id_after_a_restart_with_one_away_and_one_clock_wrong`.

**Cost.** Seven more bytes in some reminders. Such an id's date can be earlier than its request by the length of the outage.

**Considered.** The later of the two clocks. If that is the wrong one, outcomes are kept for as much longer, and `resolve` refuses the id once the third is back.

**Checked.** An independent check read it, and found nothing.
