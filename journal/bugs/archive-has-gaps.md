# Some instants within an archive cannot be restored

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** The archiver stalls for a day, or while the coordinators' disks are filling. It then takes a new base. `restore --at` refuses the instants in between, and names the ranges that it has.

**Cause.** Coordinators keep the log for an archiver only within [a bound on time and room](../../docs/backup.md#backing-up), so that an archive never holds up a sale.

**Towards a fix.** Slowing the commits was [rejected](../an-archive-from-the-decision-logs.md). Not tried: keep that log until its room is really needed, which would only move the bound.
That an archive lacks the commits after its end is a limit, and not this bug.

**Expected to fail:** `open::archives::every_instant_since_an_archive_began_can_be_restored`.
