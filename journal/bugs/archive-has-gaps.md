# Some instants within an archive cannot be restored

**What you would see.** If the archiver stalls for a day, or until its log no longer fits on the coordinators' disks, the instants in between cannot be restored.

**What to do.** Act on `LedgerlineArchiveStalled`. `archive verify` lists what can be restored.

**Open, and narrowed.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** The archiver stalls for a day, for more log than a twentieth of a disk, or while the coordinators' disks stay over 90% full. It then takes a new base, and `restore --at` refuses the instants in between. `verify` and `restore` name each gap, and where the archive ends.

**Cause.** Coordinators keep the log for an archiver only within [a bound on time and room](../../docs/backup.md#backing-up), so that an archive never holds up a sale.

**Done.** Disks that are 80 to 90% full, or full for under ten seconds, [no longer make a gap](full-moment-deletes-the-trail.md).

**Why some bound must stay.** Suppose that disks are finite, that an archiver may be away for any time, and that sales never wait for it. To restore each instant needs each commit, and commits that overwrite one key outgrow any disk. So some are dropped. Only slowing the commits escapes that, which was [rejected](../an-archive-from-the-decision-logs.md). The argument does not force these particular bounds, and nobody else has tried to refute it.

**Expected to fail:** `open::archives::so_it_can_after_disks_that_stayed_full`.
