# How much is left in decoding and planning?

**Problem.** A checkout is decoded from protobuf, planned, encoded as branches, framed, and decoded again
on each shard. We expected that parsing it once, and tuning the codec, would save 20 µs of CPU.

**Decision.** We left that code as it is. Leaving aside copying and allocation, all of it together costs
16 µs in many small pieces, and the changes that we tried saved about 0.1.

## Where the time goes

Microseconds for each checkout, from a 10-second profile of all servers: `peak.toml` on `small` at half its
rate, reads included, on a shared AMD EPYC. This was before the shard's work was made resumable.
Functions are grouped by name, so inlined code counts with its caller.

| | API threads | core threads | other threads |
|---|--:|--:|--:|
| the kernel | 9.4 | 30.7 | 20.4 |
| compression | | 6.4 | 15.2 |
| the table | | 9.9 | 2.8 |
| shards' and coordinators' own logic | | 13.9 | 0.3 |
| `memcpy` and its kin | 0.8 | 8.5 | 2.3 |
| the allocator | 2.6 | 5.6 | 0.7 |
| `serde` and `postcard` | 1.9 | 6.6 | 1.6 |
| protobuf | 3.0 | | |
| the content digest | 1.4 | | |
| JSON, checks and planning | 1.2 | 0.4 | |
| the rest | 3.6 | 9.9 | 5.6 |
| **all** | **23.9** | **91.8** | **48.9** |

In a second profile, with call stacks, no caller had more than an eighth of the copying, of the allocator's
time or of `serde`'s.

## What was tried

Nanoseconds for a checkout of three seats, a payment and an order, with warm caches. Each is the best of
3,000 short rounds, and the lower of two runs. Each column includes the changes to its left.

| | as it is | one-byte numbers written without `memcpy` | no overflow checks in `postcard` and LZ4 | one code generation unit | and full LTO |
|---|--:|--:|--:|--:|--:|
| plan, with the digest | 2,025 | 1,921 | 1,959 | 1,768 | 1,756 |
| encode three stages | 214 | 173 | 170 | 160 | 147 |
| decode them | 301 | 315 | 287 | 275 | 259 |
| decode their branches | 675 | 719 | 654 | 526 | 548 |

The first two changes are too small to be worth their lines. One code generation unit would apply to the
whole program. But six pairs of runs on a badly overloaded machine gave from 0.86 to 1.13 times the servers'
user time, which decides nothing. It is worth timing on a quiet one.

Decoding protobuf straight into branches was not built. By the profile it could save at most the 3 µs of
protobuf and some of the API's 2.6 in the allocator, for a second decoder of untrusted input.
