# A busy document stalled a split

**Found** by an independent check of the commit path.

**How it showed.** While one document of 250 KB was rewritten 70 times a second, a split stayed at one percentage. It neither ended nor was cancelled. The end of a partition whose keys ascend did the same, as a hot account's entries do. A merge has the same code.

**Cause.** What is written ahead of the scan reaches the heir only by the scan, and that was paced at 12.5 MB/s. Each stretch found more than the last had taken.

**Fix.** Only rows from before the copy began are paced (`succession/pacing.rs`). Later ones would not be paced in the trail either.
An heir may be slower than the writers even so. Once the scan has brought eight times more new rows than old ones, and a gigabyte besides, it reports itself stranded, and the catalog cancels the change.

**Not chosen.** To cancel when the cursor has stayed in one partition for long: a large account takes long with no fault. To count rows as new only from when the scan entered their partition: writes that are spread evenly would then lengthen a copy exponentially.

**Cost.** An heir's leader looks at each scanned row once more. A copy of a shard that is mostly rewritten meanwhile goes faster than 12.5 MB/s, and takes more from its neighbours.

**Tests.** `succession::a_split_gets_past_a_key_that_is_written_faster_than_a_scan_is_paced`, `a_scan_is_given_up_once_nearly_all_that_it_brings_is_new`, and [the script](../../testing/defects/busy-document-stalls-a-split.py).
