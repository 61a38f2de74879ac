# Cheap heads

Eleven followers apply every commit. At 500,000 a second that may cost about 0.5 µs.

## The problem

At the peak, applying was 26% of a follower's core thread, and finding the newest timestamp for the notary 5% more.

| share | what | why |
|--:|---|---|
| 12% | Appending to the feeds, and dropping from them | Each branch wrote about 100 bytes to one of fifty rings, which had left the cache. |
| 7% | Decoding | Ids, digests and hashes went byte by byte. |
| 5% | `newest_logged` | It unpacked and decoded each entry a second time. |

## What was built

- An entry's commits are written once, end to end, and the feeds share that list. A feed notes eight bytes for a branch. Only a commit that stays for long is listed by itself.
- A head's date, attempt and timestamp are differences from the head before, and its hashes are copied whole. For a checkout of 3.4 branches that is 66 bytes in place of 91 before packing (calculated), and 70 if it names a parcel.
- An entry begins with its newest timestamp.

Every head is still counted as it is applied. So one whose id has expired, or a split in the middle of an entry, needs no special case.

## What it gains

A member applies a commit in 0.4 µs, or at most 0.6 with the unpacking, by a flat profile of the peak. The shares above come to about 1.3. That profile also has parcels, and a quicker codec for ids.

The bytes that a checkout writes did not change beyond the noise: 11,070 in one short run, against 10,965. The packing had already removed most of what the differences do.

## What lost

| option | why not |
|---|---|
| Keep whole entries and counts, and list nothing until asked | A takeover would first decode the whole backlog, over several turns. The leader needs each branch's size in any case. It would save eight bytes a branch. |
| Heads in columns | 53 of the 66 bytes are random: the id, the digest, and the hashes of the writes. |
| Four bytes for a hash of the writes | It would save about 160 bytes of a checkout's 7,300 (calculated), and weaken the check that a replay gives what was voted for. |
