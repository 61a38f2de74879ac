# Checkouts nearly stopped on a cold cache

**How it showed.** With a page cache that was emptied 20 times a second, checkouts fell from 16,000 a second to under 4,000, and one waited for 14 s. The disk did 22,000 to 80,000 reads a second meanwhile.

**Cause.** A read kept nothing that was fetched for it. Once a fetch took longer than the cache kept its pieces, a scan missed the same blocks again and again.
Fetches serve the oldest request first, and a read that never ends is always the oldest. So a few scans had the disk to themselves, and every branch that needed one block waited until it was `busy`.
That takes a disk that is slow enough, which explains why only long runs on a busy machine showed it. Branches had the same fault, which was [mended earlier](cold-commit-starves.md).

**Fix.** A read keeps up to 4 MiB of fetched blocks, as a branch does. Reads' blocks are charged to the shard's memory for requests, apart from the branches' blocks.

**Test.** `cold::reads_end_on_a_cache_that_keeps_nothing_and_leave_the_disk_to_a_checkout`. Without the fix its checkout is told `busy`.

**What is not shown.** The cause was found by reading, and confirmed only in the simulator. On real processes the collapse could not be had again, with or without the fix: the recorder's `cold:payments` passed
11 times running at `RATE=0.18` on eight cores, and no buyer gave up.

**It had not become worse**, as far as could be measured. An independent check had lost 75,757 buyers before the pins for branches and 251,541 after them, on a busier machine. Side by side, with a million accounts and
8,000 buyers a second, `714682b` took up to 59 ms on average in a cold second, and the build with those pins 3 ms. Neither lost a buyer. That is one run each.

**Cost.** Reads may hold up to half of what is free of a shard's 128 MiB for requests. One that finds no room depends on the page cache, as before.
Each cold checkout still waits for the disk, behind older reads.

**Checked.** An independent check read it, and found no fault in the accounting or the wake-ups. It ran nothing.
