# Checkouts nearly stopped on a cold cache

**How it showed.** With a page cache that was emptied 20 times a second, checkouts fell from 16,000 a second to under 4,000, and one waited for 14 s. The disk did 22,000 to 80,000 reads a second meanwhile.

**Cause.** There were two.

1. A lookup that missed in one layer had the key fetched from every older layer too, in case it was there. A busy account is in nearly all of them, and a replica that has been a follower has up to 48.
   So a new leader of an old table read tens of blocks for each checkout, fell behind, and spent the disk on branches that were about to be `busy`. Short runs have few layers, and did not show it.
2. A read kept nothing that was fetched for it. Once a fetch took longer than the cache kept its pieces, a scan missed the same blocks for ever. Fetches serve the oldest request first, so a few scans had
   the disk to themselves. This was seen only in the simulator. Branches had the same fault, which was [mended earlier](cold-commit-starves.md).

**Fix.** A lookup asks older layers only until a filter says that one has the key. A read keeps up to 4 MiB of fetched blocks, as a branch does, within the shard's memory for requests.

**Tests.** `a_key_that_is_in_every_layer_is_fetched_from_the_newest_alone` in `crates/storage`, and the simulator's `cold::reads_end_on_a_cache_that_keeps_nothing_and_leave_the_disk_to_a_checkout`.

**Measured.** One ledger shard with 150,000 accounts took 16,000 to 18,000 checkouts a second for 50 s. Then its leader was killed, and the cache was emptied 20 times a second. The followers had 13 to 20 layers.
The machine was very busy, and in one run of each build the cluster was already behind before the fault.

| build | commits a second while cold | told `busy` |
|---|---|---|
| with pins for reads alone | 1,100 to 5,100 | up to 13,000 a second |
| the same, already behind | 1,000 to 5,500 | up to 1,800 a second |
| with both fixes | 15,000 to 20,000, from the second second | none |
| the same, already behind | 5,300 to 10,900 | none |

**It had not become worse**, as far as could be measured. An independent check had lost 75,757 buyers before the pins for branches and 251,541 after them, on a busier machine. Side by side, with a million accounts and
8,000 buyers a second, `714682b` took up to 59 ms on average in a cold second, and the build with those pins 3 ms. Neither lost a buyer. That is one run each.

**Cost.** A cold lookup takes one more round of the disk if a filter is wrong, and one for each further layer if it needs an old version.
Reads may hold up to half of what is free of a shard's 128 MiB for requests. One that finds no room depends on the page cache, as before.
Each cold checkout still waits for the disk, behind older reads.

**Checked.** An independent check read the pins, and found no fault in the accounting or the wake-ups. Another repeated the recorder's run with the pins alone, and it still failed: 70,459 buyers gave up, and a key
took 9.4 s. That led to the first cause. With both fixes it repeated the run once more: sales stayed at 16,000 a second, the slowest buyer needed 0.31 s, and nobody gave up.
