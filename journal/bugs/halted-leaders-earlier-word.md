# A halted leader's earlier word cost the newer disks

**Fixed.** **Found** by an independent check of [the fix for newer disks that gave way to a halt](put-back-disks-give-way-to-a-halt.md). Release 0.4 has the wider bug.

**How it showed.** Four disks of six were away, and the two members that were left were behind, and had not rebooted. After the vouches that `status` printed, the group halted. When the four disks were put back, they set their files aside, and 40 sales were called aborted.

**Cause.** Both members had said at their start that the group was in use. One was elected, and took that back. The other kept a peer's word for that peer's whole life, so it noted the halted leader's entries as served.

**Fix.** For that, a follower goes by its leader's latest message. The count of members that are in use still goes by any word of the same life, since it asks only who has not rebooted.

**Cost.** None that is known.

**Tests.** `vouching::so_can_one_whose_halted_leader_had_said_that_it_was_in_use`, the planted `halted-leaders-earlier-word-counts`, and [a script](../../testing/defects/halted-leaders-earlier-word-costs-the-newer-disks.py).
