# The feed did not outlast its hosts

**How it showed.** Replace all three hosts of a decision group under load. A cursor that was a minute old then got 410 for good, though the feed should be kept for a day.

**Cause.** A new member is sent a table, and none of the *trail*: the applied entries that the feed is read from. So each replacement left one copy fewer of the older changes. So did each rebuilt disk.

**Fix.** A replica [fetches what its trail lacks](../backfilling-the-trail.md), and a planned move waits for that. It needs cluster version 14.

**Tests.** `testing/defects/feed-does-not-outlast-its-hosts.py`, the simulator's `backfill` scripts, and the last checks of its `archive` story.

## A cursor was called expired while its last holder was away

An independent check met this first, in run 24 on `ab39d0c6`. Two of a group's three coordinators had been replaced, and the third was killed. The feed took two refusals of three for proof that the changes were gone, and answered 410.
That tells a consumer to give up its place, yet the same cursor worked once the third was back. The rule was as old as the feed.

The feed now says 410 only if every member refuses, and otherwise 504. The price is that a cursor which has truly expired gets 504 until an absent member returns or is replaced.
An archiver keeps the old rule, since it can take a new base. `testing/defects/kept-cursor-is-called-expired.py` set the scene, but its new members now have the changes too.
`backfill::the_last_holder_of_the_feed_is_removed_only_once_the_others_have_it` holds them back, and so still reaches the rule.

## Still open

Nothing is copied before `upgrade finish` has reached version 14, and `host remove` does not wait for that. So replacing three coordinators then loses the feed, with no fault at all.
Nothing scrubs the trail either. Damage is found only by a read, so it can reach every copy in turn. No fix of either has been tried.
Hosts that die faster than the feed is copied lose it too, as a majority that loses its disks loses data.

**Expected to fail:** `open::archives::the_feed_outlasts_hosts_that_are_removed_before_the_upgrade_is_finished` and `open::archives::the_feed_outlasts_damage_to_one_of_its_copies_at_a_time`.
