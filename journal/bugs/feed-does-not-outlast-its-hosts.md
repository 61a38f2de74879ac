# The feed does not outlast its hosts

**This is open.** No sale is affected, but a consumer that is behind must build its mirror again.

**How it shows.** Replace all three hosts of a decision group under load. A cursor that is a minute old then gets 410 for good, though the feed should be kept for a day.

**Cause.** A new member is sent a table, and none of the *trail*: the applied entries that the feed is read from. So each replacement leaves one copy fewer of the older changes.

**Tried.** Nothing. The cure is to copy the trail's files after the table, which needs a new message, and so a new cluster version.

**Expected to fail:** `testing/defects/feed-does-not-outlast-its-hosts.py`.

## Fixed: a cursor was called expired while its last holder was away

An independent check met this first, in run 24 on `ab39d0c6`. Two of a group's three coordinators had been replaced, and the third was killed. The feed took two refusals of three for proof that the changes were gone, and answered 410.
That tells a consumer to give up its place, yet the same cursor worked once the third was back. The rule was as old as the feed.

The feed now says 410 only if every member refuses, and otherwise 504. The price is that a cursor which has truly expired gets 504 until an absent member returns or is replaced.
An archiver keeps the old rule, since it can take a new base. `testing/defects/kept-cursor-is-called-expired.py` sets the scene.
