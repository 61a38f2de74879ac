# The feed did not outlast its hosts

**How it showed.** Replace all three hosts of a decision group under load. A cursor that was a minute old then got 410 for good, though the feed should be kept for a day.

**Cause.** A new member is sent a table, and none of the *trail*: the applied entries that the feed is read from. So each replacement left one copy fewer of the older changes. So did each rebuilt disk.

**Fix.** A replica [fetches what its trail lacks](../backfilling-the-trail.md), and a planned move waits for that.

**Tests.** `testing/defects/feed-does-not-outlast-its-hosts.py`, the simulator's `backfill` scripts, and the last checks of its `archive` story.

## A cursor was called expired while its last holder was away

An independent check met this first, in run 24 on `ab39d0c6`. Two of a group's three coordinators had been replaced, and the third was killed. The feed took two refusals of three for proof that the changes were gone, and answered 410.
That tells a consumer to give up its place, yet the same cursor worked once the third was back. The rule was as old as the feed.

The feed now says 410 only if every member refuses, and otherwise 504. The price is that a cursor which has truly expired gets 504 until an absent member returns or is replaced.
An archiver keeps the old rule, since it can take a new base. `testing/defects/kept-cursor-is-called-expired.py` set the scene, but its new members now have the changes too.
`backfill::the_last_holder_of_the_feed_is_removed_only_once_the_others_have_it` holds them back, and so still reaches the rule.

## Before the upgrade was finished, and damage in turn

A review of the documents against the promises counted two remainders as bugs.

**Nothing was copied before `upgrade finish` had reached version 14**, so replacing three coordinators then lost the feed, with no fault at all. The wait was for builds that could not read the request. But 372662da answers it at any version, and f7c2f21 never runs beside another build. So a member now asks at once.

**Nothing scrubbed the trail**, so damage could reach every copy in turn. Each replica now reads its files from the device, at about 1 MB/s. A damaged one is written again from the page cache, or else fetched. That reading is the cost.

Hosts that die faster than the feed is copied still lose it, as a majority that loses its disks loses data.

**Tests.** `open::archives::the_feed_outlasts_hosts_that_are_removed_before_the_upgrade_is_finished`, `open::archives::the_feed_outlasts_damage_to_one_of_its_copies_at_a_time` and `backfill::files_that_only_the_page_caches_have_intact_are_written_again`.
