# What a checkout costs before it reaches a node

**Problem.** At peak the generator used 2.5 cores and the API's threads 2.0, which is 50 µs a checkout,
though client and API together take 6 with warm caches. And the generator was 80 to 110 ms late at p99, which counts in
every wait. Figures are cores, from five-second profiles of single runs on a host that took back up to
five cores, so differences of a tenth mean little.

| change | | before | after |
|---|---|--:|--:|
| Short strings lie inline (`model::Text`), in the generated protobuf types too | API | 2.03 | 1.72 |
| | generator | 2.54 | 2.16 |
| | the allocator, in all processes | 2.5 | 1.7 |
| A millisecond's commits go to one decision group (six groups, 100,000 a second) | API | 2.01 | 1.64 |
| | generator | 2.79 | 1.97 |

**Strings.** Nine tenths of the allocator's hottest function was one load, of the next free block, which
is cold. jemalloc halved the allocator's share and left the totals as they were, so the only cure was not
to allocate. `prost` has no setting for its string type, but its generated code can be pointed at another
module, and `crates/proto/src/inline.rs` is one of sixty lines. A codec by hand was the alternative.

**Messages.** A client with six decision groups sent six messages a millisecond, each of three or four
commits, and each woke three threads. A timer would have made them fuller and later. Instead the client
offers ids that all go to one group for a millisecond (`Client::new_id`), and its reads go along. The
generator uses such ids. A client that makes its own pays the old price. With four groups at peak, after
other changes had made replies more frequent, the API's threads still used 1.7 cores and the generator 2.2.

**Why the generator was late.** A lane needs half a core. The scheduler put the lanes among the
coordinators, where they got about half, so after any stall they barely caught up.

| | late at p99, ms |
|---|--:|
| as it was | 83, 106 |
| eight lanes in place of four | 66 |
| each lane pinned to a core of its own | 6,748 |
| lanes at nice -10, where that is allowed | 17, 28 |
| and the record's memory touched by another thread; later, with one forced write and a quiet host | 2.0, 3.1 |

The pinned run spent twice as long in the kernel. We suspect the disk's interrupts, and did not look.

**Fresh memory stalls.** On this virtual machine, the first touch of a huge page stopped its thread for
about 8 ms, and at times for over 100. Store nodes' own threads met that 140 times a second in all.
Without huge pages the stalls went and so did 3 GB, but user time rose by a tenth and p99 was no better.
They are still there, except in the generator's record.

**Left alone.**

- *Passing readings through the gateway as bytes.* With inline strings, decoding them costs its thread
  0.04 cores at 10,000 reads a second, and the work would only move to another thread.
- *The gateway's look through all calls every 20 ms:* 0.02 cores. Skipping it was built and taken out.
- *Reads on the coordinators that lead nothing.* Not tried: the cost is in waking, and those are asleep.
- *One API thread in place of two* saved 0.2 cores, and would halve what HTTP and TLS can take.
- *A timer for each buyer,* and one allocation for each item of a scan: each under a tenth of a core.
