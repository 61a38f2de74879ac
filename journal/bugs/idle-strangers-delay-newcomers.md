# Strangers that only sat there delayed every new connection

**How it showed.** An independent check opened connections to the API's port, sent nothing, and reopened each when it was closed. With 4,400 of them a health check waited for 4 s, and with 8,000 for 5 to 15 s.

**Cause.** Each stranger had half a second in one of 512 places, counted from when it was accepted. So the system's queue of 4,096 moved by only a thousand a second.

**Fix** (`crates/api/src/limits/accept.rs`). The wait in that queue now counts. While the places are full, a connection that is half a second old when it is accepted, and has not sent a whole TLS record, is closed without taking one.

**Test.** `connections::strangers_that_begin_no_handshake_do_not_hold_up_a_newcomer` took 34 s before. In the first case a health check now waits for 0.2 to 0.6 s beside 4,400, and for up to 1.6 s beside 8,000, when the system drops its first packet.

**Cost.** While the places are full, a client that connects and then takes over half a second to begin its handshake is closed sooner than it was. Such a flood costs more CPU, since its connections turn over faster.
Only Linux says how old a connection is, so elsewhere nothing has changed.

**What stays.** [Strangers that do begin a handshake](stalled-handshakes-delay-newcomers.md).

**Checked.** An independent check used 1,500 to 8,000 strangers. Silent ones delayed a new connection by 0.2 to 2.7 s. Ones that sent a whole record of six bytes delayed it as before, by up to 24 s, which is the issue that stays.
