# An independent check of the changes for one forced write

By a reviewer who wrote neither the protocol nor these changes (`e85a2c5`, `4da6172`).

| change | was the test wrong? | as strict as the promise allows? |
|---|---|---|
| A shard is excused while its new leader awaits a group that is excused | Yes, for this design | Yes, but **the product promises less than it did** |
| The story of the bad frame waits 500 ms after each commit | Yes | **Not quite**; tightened |
| The growth test runs for 18 and 144 seconds, not 6 and 48 | Yes | Yes, and stricter |

**The excuse.** The promise is of outcomes and free keys, given a coordinator majority. The excuse
touches neither: it needs the shard to hold no keys and to await only groups that are already excused,
outcomes are still demanded, and the shard has five seconds once the group is back. What goes is a new
commit on that shard through a healthy decision group, which the old protocol gave. That is a real loss,
and is now in the guarantees. The excuse takes the shard's own word, so a script now shows the limit
from outside: the shard answers nothing, its ids get outcomes, and other shards commit.

**The bad frame.** While a feed has the commit, the shard can rightly serve without the frame, so the
story had to wait. But a fixed wait assumes what it should show. It now waits until the feeds are
empty, and checks that it has damaged exactly two copies.

**Growth.** The short run must reach the steady state, or the comparison measures warming up. The
ratio and the limit are as they were. A steady leak passes if it is under 1/108 of the base a second,
where it was 1/36. Every planted leak is still caught.

**What the changes missed.** Only two scripts failed, but many more had gone slack. A commit no longer
needs a shard's disks or followers, so the stories of stalled leaders, failed syncs, restarts and hollow
replicas could pass without the shard logging anything. A script's commit now lasts until it is logged,
within the same five seconds.
