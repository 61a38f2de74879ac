# One token's connections left no place for another's

**How it showed.** It was found by reading. Once one token had all the callers' places, every other application was served as a stranger: eight requests at a time, for at most 10 s on a connection.
The same token could then have those connections cut after half a second, by opening more.

**Cause.** Places went to whoever came first, and an idle connection that answers pings keeps its place for good.

**Fix** (`crates/api/src/limits/shares.rs`). While there are free places nothing has changed. Once they are full, a newcomer takes the newest place of the token that has most, if that has at least two more than its own.
The connection that loses it is asked to close, and has 5 s for what is under way, or half a second if a newcomer needs its room.

**Tests.** `connections::a_token_that_hoards_connections_gives_way_to_another`, and `a_token_gives_up_its_newest_places_until_it_has_no_more_than_its_share`.

**Cost.** On a full node, an application that has more than an equal share can now lose connections to another, down to that share. Programs that share a token share its places, and so do all the clients of a cluster without tokens.

**Not done.** A limit on idle time would cut the pools and streams that honest clients keep open, and a hoarder need only send a request now and then.

**Checked.** An independent check had the connections that lost their places ignore the request to close. In the first version they then filled the port, and a health check waited for 3.7 s.
They now give way as strangers do: `connections_that_have_lost_their_places_and_stay_do_not_hold_up_a_newcomer`. On a second try nobody waited for over 0.1 s.
