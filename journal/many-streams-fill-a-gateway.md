# Thousands of streams can fill a gateway with `resolve` calls

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** One client opens thousands of streams to a coordinator, and sends `resolve` calls on them faster than a leader can log them. They take all the places that the gateway has for that
decision group, so other callers are turned away there, and can miss the five seconds.

**Cause.** A crowded node holds each stream to its window, but a window is never under four calls, and nothing adds up one caller's streams. A gateway has 100,000 places, of which half may wait for one group.

**Tried.** This is what remains of [resolve-flood](resolve-flood.md), whose fix holds for a few streams. Shares for each application have not been tried.

**Expected to fail:** `tests::crowds::nor_does_a_flood_on_thousands_of_streams_fill_a_gateway`, in `crates/api`. It counts the calls that the API lets through to a model of the node: 13,250 streams fill one group's places. It has not been run on real processes.
