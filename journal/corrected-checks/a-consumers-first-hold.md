# A consumer's first hold

**What changed.** The simulator's consumer now gives up its first read, and tries again, unless every group answers its hold with "done". Later reads ignore the answers, as before.

**Why.** The API has always failed such a read, and the simulator went on. That began to matter when a leader came to refuse a hold that is [too late for its timestamp](../fewer-bytes-in-the-decision-logs.md#the-coordinators-part).
That refusal is the fix for `--seed 12429756022396 --story archive`, and a consumer that ignores it would not see the fix.

**Is it as strict?** The checks are the same. They go by the consumer's first answer, taking it that the groups had its hold by then, which is now true. Where the first hold fails, that answer comes later.

**Review,** by reading, by somebody who did not write it. As strict. The API's `follow` does fail a read unless each group answers a feed's hold with "done".
