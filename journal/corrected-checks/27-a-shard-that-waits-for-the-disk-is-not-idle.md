# A shard that waits for the disk is not idle

| change | why | review |
|---|---|---|
| The simulator's check of idleness excuses a shard while its node has a fetch under way | It knew only of work for the thread and the log. In the new `cold` story, seeds 11, 41, 466, 500 and 527 failed it while [blocks were being fetched](../cold-reads.md). | By an independent reader. As strict in every other story, since none has a fetch. It cannot see a request that fetches for ever: only the deadlines of the last reads can, and they caught seed 527. The reviewer asked for that to be planted, as `read-starts-again-after-a-miss`. |
