# One token's idle connections kept all the slots for frames

**How it showed.** An independent check had 35 connections take all [the slots for waiting HTTP/2 frames](small-frames-keep-large-buffers.md), and then left them idle. They kept the slots for good.
An honest client that sent 3,000 calls during a short pause of the node was then hung up on. It also saw, by reading, that a body that was turned away unread went on counting as waiting, so that overload used up slots.

**Cause.** The HTTP library frees slots only with their connection, and nothing ended a connection for having them.

**Fix** (`crates/api/src/limits/frames.rs`). One token may have three quarters of the slots. A connection that has taken any is looked at every 60 s. If the node's or its token's are nearly used up then, it is asked to close, and has 5 s for what is under way.
A body's frames stop counting when it is dropped (`unread.rs`).

**Tests.** `one_token_cannot_take_the_slots_that_another_needs`, `slots_have_a_deadline_but_only_while_they_are_short` and `the_frames_of_a_body_that_is_turned_away_unread_no_longer_wait`.
In the first case, another token's bursts now keep their connections. The hoarder's connections are asked to close after 60 s, and its own bursts then keep theirs too.

**Cost.** A single token has 196,608 slots, where it had 262,144. If it uses them up, those of its connections that have some must reconnect, even busy ones.
While slots are ample no connection is closed for them, since that would cut honest streams and help nobody.
In surges over 40 HTTP/2 connections, none was cut, and the API's CPU for each call was the same within the noise (59 to 70 µs, against 58 to 73, in six runs each).

**What stays.** A token that uses up its own slots can still cost its own bursts their connections, until the deadline. So can two tokens together, for everybody.

**Checked.** An independent check had one token's idle connections take all that they could. Another token's bursts of 3,000 calls were answered, and the hoarder's own were cut. It did not try the deadline, or two tokens together.
