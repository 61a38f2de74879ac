# A merge took nearly all of a cramped disk

**How it showed.** The script `copy-fills-its-source` once reached no verdict, because a replica with 680 MB of data had 841 MB of files on a disk of 920. No order failed.

**Cause.** A merge holds a run of each input twice over until it has passed that run. It was made as wide as would fit, down to half of the reserve. Sampled through four runs of that script, the files peaked at
811 to 881 MB, which is short of room. The script looks only once, so it seldom saw that.

**Fix.** On a disk that has no room for a second table, a merge is narrowed until it needs only half of the room, if any merge does. A compaction may still take all of it.

**Test.** `a_merge_leaves_half_of_the_room_on_a_cramped_disk_if_a_narrower_one_can`. In six runs of the script the peak was 792 to 814 MB.

**Cost.** On such a disk, rows may be rewritten more often.

**Who tried to break it.** An independent check read that a narrowed merge is followed by the whole one. On ext4 that another program kept filling, with 134 kills, every row was right.
