# Small HTTP/2 frames held memory that was not charged

**How it showed.** An independent check used a read-only token to make each connection hold 270 MB that was charged as 8 MiB. With frames of one byte, it made each of 500 idle connections keep 3 MB for good.

**Cause.** What waits for a stream that is not being read [was charged](open-calls-hold-memory.md) up to the connection's window. But the window counts only data, and each frame that waits keeps the whole buffer that it
was read into, which a caller can fill with frames of any other kind. Each also takes a slot in a table of the connection's, which never shrinks.

**Fix** (`crates/api/src/limits/unread.rs`). The node follows the frames' headers in a connection's input, and counts those that wait. A connection that is behind is charged for a buffer for each, up to all that has arrived.
The most that have ever waited, beyond 256, are charged to a budget of their own for as long as the connection lasts (`frames.rs`). One that finds no room there is not read until fewer wait.

**Tests.** `hostile::small_frames_on_a_stream_that_cannot_be_read_are_charged_for_what_lies_between_them`, and `frames_are_read_only_while_there_are_slots_and_a_stranger_takes_no_shared_ones`.

**Cost.** A few atomic additions for each read of a socket. While 128 MiB of slots are taken, all connections are read a KiB at a time.
The buffers are charged four times a second, so a connection can hold what it sends in between.

**Checked.** The same check repeated both attacks: the node hung up at 240 MB, and 200 connections held 106 MB. It then broke two versions of the fix. In the first, a connection with no room was closed, and strangers
could take all the slots, so an honest stream was cut after any pause. In the second it had 5 s of notice, and slots were paid for afterwards, so a burst on 800 connections took 2.5 GB.
With the last version that burst took 637 MB, which is within the stated bounds.

It also found that [slots had no deadline](idle-connections-keep-frame-slots.md), which is fixed.
