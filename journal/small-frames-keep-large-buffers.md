# Small HTTP/2 frames held memory that was not charged

**How it showed.** An independent check used a read-only token to make each connection hold 270 MB that was charged as 8 MiB. With frames of one byte, it made each of 500 idle connections keep 3 MB for good.

**Cause.** What waits for a stream that is not being read [was charged](open-calls-hold-memory.md) up to the connection's window. But the window counts only data, and each frame that waits keeps the whole buffer that it
was read into, which a caller can fill with frames of any other kind. Each also takes a slot in a table of the connection's, which never shrinks.

**Fix** (`crates/api/src/unread.rs`). The node follows the frames' headers in a connection's input, and counts those that wait. A connection that is behind is charged for a buffer for each, up to all that has arrived.
The most that have ever waited, beyond 256, are charged to a budget of their own for as long as the connection lasts.

**Tests.** `hostile::small_frames_on_a_stream_that_cannot_be_read_are_charged_for_what_lies_between_them`, and `slots_are_charged_for_as_long_as_the_connection_lasts`.

**Cost.** A few atomic additions for each read of a socket. While 128 MiB of slots are taken, a connection on which more frames wait than ever before, and over 256, is asked to close, and has 5 s.
A connection is looked at four times a second, and can hold what it sends in between.

**Checked.** The same check repeated both attacks: the node hung up at 240 MB, and 200 connections held 106 MB. It then broke the first version of the fix. Strangers could take all the slots, and an honest
stream was then cut after any pause. A stranger now takes none, and a caller is given notice: `a_stranger_takes_none_of_the_slots_that_callers_share`.
