# A receipt that was owed left a peer mute

**How it showed.** In an independent check, a coordinator was killed and restarted under load. One of its replicas logged 264 entries, and then knew no leader for two minutes, until the next restart.
It still heard the leader, but the leader heard nothing from it. `status` called it sound, with a growing lag. No answer was wrong, but the group had one replica fewer.

**Cause.** When one of two connections between two nodes ends, a node says nothing on the other until it has [a new receipt](brief-snapshot-forgets-a-vote.md). The peer put that receipt off while 64 KiB or more waited to be written,
as they do for a follower that is catching up. It looked again only before its next write. If that write took the rest, no further event came for the socket, and the receipt was never sent.

That this is what happened in the check is inferred from its logs and from the code. The unit test shows the same silence.

**Fix.** The node looks after the write (`crates/server/src/network/mod.rs`). Either little is left then, and the receipt goes, or the socket is full, and an event will come.

**Test.** `a_receipt_that_is_asked_for_behind_a_full_socket_is_given_once_there_is_room`, on real sockets. Without the fix it waits in vain for a minute.

**Cost.** None. An independent check read the fix, and found no other way for a receipt to stay owed. It ran nothing against it.
