# Failed tries at a base kept a place full for good

**Found by** an independent check of the operator's tools.

**How it showed.** A replica restarted during a backup, and the copy began again from another, whose files differ. The place had room for one more base and not for two. Every later backup failed, and `prune` freed nothing.

**Cause.** The pieces of the next base are kept until that is complete, whichever try wrote them.

**Fix.** A writer that finds its directory full gives that base up, at most once an hour, and begins again. To delete the pieces at once would be wrong, since a second writer may be about to complete the base with them.
So it first uses the number up, for a repeat of the newest base. Only one writer can create that file, and pruning then removes whatever it does not name.

That was not enough for the script. The base was then complete, from the second replica, and the next backup began with the first again, all of whose files were new.
From cluster version 19 a base notes its lenders, and the next begins with those.

**What remains.** It needs an earlier base, and room for that small file. A place without a base holds nothing that can be restored, and can be emptied. S3 has no common error for a full bucket.

**Tests.** `archive_upkeep::what_failed_tries_have_left_makes_way_for_a_base_in_a_full_place`, `a_base_is_copied_from_the_replica_whose_files_the_last_one_has`, and [the script](../../testing/defects/failed-bases-fill-the-place-for-good.py).

**Cost.** What had been copied for that base is copied again. A replica that has stood in stays the lender, even if it leads.
