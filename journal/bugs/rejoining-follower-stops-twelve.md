# One follower that kept rejoining stopped a group of twelve

**How it showed.** In the simulator, a follower came back on an empty disk every 200 ms. In three seeds, nothing was sold for 6.2, 12 and 12 s of 12.

**Cause.** Each of the ten others brings the leader [the news](../groups-of-five.md) of each new life, and each time the leader renews all its other links.
That made the others' envelopes stale, and news was taken only from current ones. So the ten brought it one after another, a round trip or a tick apart.

**Fix.** News is taken from stale envelopes too. The longest gap in the same seeds is 81 ms.

**Why that is safe.** The number in an envelope was true when it left, so the life that it tells of had begun before the links are renewed.
Taking it earlier voids no fewer dead lives. The model (`testing/models/old-disks.rs`) has no epochs, and already has this step: "X hears from Y" takes
the news at any time, and counts nothing.

**Test.** `lasting::eleven_of_twelve_go_on_while_one_follower_keeps_rejoining`.
