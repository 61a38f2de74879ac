# A restore to a date had later commits

**Found by** an independent check of backups and the feed.

**How it showed.** A seat was deleted at 02:01:02, while the catalog did not know the date. `restore --at 02:00:57` had the deletion.

**Cause.** That of [the misdated entries](entries-are-misdated.md). The archive took a missing second for one in which nothing had committed.

**Fix.** The archive refuses a second after an end. A segment carries over two dates, since it takes two to show one.
Unlike the calendar, an archive has every second that was logged. So it also refuses a hole of over 3 s in which timestamps were issued,
unless the hole ends with a new leader's first. That catches the spells in archives of 372662da, but for those that ended in an election.

**Cost.** A second within a pause of all coordinators is refused too. The second after the pause gives the same data.

**Test.** `dates::tests::nor_has_one_in_which_commits_went_undated_though_one_in_an_outage_has`, in the archive's crate.
