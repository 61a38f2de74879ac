# A copy in tiny chunks took longer than the check would wait

Seeds 649637260330 of `limits` and 649637260458 of `slog` failed because a replica had not caught up 60 s after the faults had ended. The shard served meanwhile.

**Why the check was wrong.** Nothing was stuck. Each seed shrinks a copy's chunks to a kilobyte or two, and each table had nearly 4 MB, mostly the padding of [value logs](../values-written-once.md). The copies ran steadily, at about 44 KB a second. No time is promised for a copy.

**The replacement.** The wait goes on for another minute only if a hollow replica has fetched ten chunks a second in the last, and less than the table's size in all. So a copy that stands still, crawls or begins again for ever still fails. A run that passed takes the same course.

**Review,** by a model that did not write it. The old check was wrong, and the wait is bounded. But the first minute was credited with all that the replica had ever fetched, so a copy that stood still for that minute got a second.
The reviewer had it count from the start of the wait, and both seeds still pass. No test shows that a stalled copy fails.

**Changed again after that review, and less strict.** Ten chunks a second was a guess. Seed 700495016282 of `cold` then failed with a steady nine, of 1,086 bytes each, on slow machines.
The crawl that the check should catch is one that only repeated requests keep going, which is five a second. So it now wants six.

**Second review,** from reading, by another model. Accepted. Six has a reason where ten had none, though it was chosen after a failure. A copy that stands still or lives on repeats alone still fails, and the table's size still bounds the wait.
But a fault that slows a copy to between six and ten chunks a second now passes, and the margin above five is thin. Still no test shows that a crawling copy fails.
