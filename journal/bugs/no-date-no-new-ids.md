# Commits without an id got 504 while half of the coordinators were down

**How it showed.** Three of six coordinators were down, and the rest were restarted together. They sold under callers' ids, and made none of their own.

**Cause.** [The log's date](no-date-after-a-restart.md) was used only once it could be kept between the clocks of a majority.

**Fix.** Without a majority it is used as it is. To keep it between the clocks that can be heard was rejected, since those are a minority and may all be wrong.

**Cost.** The log's date is its horizon plus the retention. If the retention is raised in that very restart, such ids are dated ahead by the difference, and their outcomes are kept as much longer.

**Test.** `lasting::coordinators_that_restart_while_half_are_away_can_date_an_id`.
