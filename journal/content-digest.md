# Telling a repeat from a reused id

**Problem.** A decision group keeps a digest of each transaction's content, so that it can answer a repeat
with the same outcome and reject any other use of the id. The digest was 64 bits of XXH3, and a collision
took four seconds to find. A client could pay 1, send the same id to pay 450,000, and be told "committed".
The digest was also taken of the encoded branches and their shard numbers, so after a restore into another
shape an honest repeat would have been rejected.

**Decision.** The digest is the first 128 bits of the SHA-256 of the id and of what the client asked for,
written out in a format of its own (`crates/protocol/src/digest.rs`). Documents enter it in their
[canonical spelling](canonical-json.md).

## Why no test saw it

We had thought of a reused id as an accident, and 64 bits are plenty against accidents. But an
application's own users often choose part of a transaction, such as the text of an order. Random tests
cannot find a collision, however long they run. It takes asking of each hash who chooses its input and what
a collision would decide, which we had not done. The last section does it.

The dependence on shards was missed because no test ever planned one request for two topologies.

## Options

Nanoseconds for one hash with warm caches, the best of 30 rounds on a shared AMD EPYC that has SHA
instructions. A checkout's content is about 900 bytes.

| bytes | XXH3 | SHA-256, `sha2` | SHA-256, `ring` | BLAKE3 | SHA-256 without the instructions |
|--:|--:|--:|--:|--:|--:|
| 200 | 26 | 172 | 218 | 459 | 1,164 |
| 900 | 39 | 642 | 683 | 1,703 | 2,756 |
| 10,300 | 512 | 6,684 | 6,902 | 4,417 | 26,915 |

We expected BLAKE3 to win. It does only on several kilobytes, which it can hash in parallel lanes. In a
profile of the servers under `peak.toml`, the whole digest took 1.4 µs of a checkout's 164.

- *A keyed hash, such as SipHash,* needs a secret that all coordinators share and that outlives every
  backup. We did not measure it.
- *Keeping the content itself* is exact, but an outcome would grow from tens of bytes to a kilobyte.
- *Hashing the request's protobuf, or our own encoding of it,* would tie the digest to one API or one
  version. The format of its own costs 200 lines, and the compiler objects when a field is left out.

**Length.** Two contents with the same 128 bits take about 2^64 hashes to find, which a determined attacker
could afford once. The id is hashed with them, so each such search would be good for one transaction.
To match somebody else's content takes 2^128.

An outcome's digest grows from 9 or 10 bytes, as a variable-length number, to 16, and does not compress.
By arithmetic, that is 45 GB more for a day at 80,000 a second, for each replica, spread over the
decision groups. All 256 bits would have added another 110 GB.

## The other hashes of what clients choose

| hash | what a collision does | verdict |
|---|---|---|
| The hash maps of transaction ids and of partitions | With the fixed seed, a client could put its keys in one bucket, and slow every lookup. | Fixed. A server now seeds its maps at random, and only the simulator keeps the fixed seed. `foldhash` does not claim to resist an attacker who learns the seed from timings. |
| A partition's hash, as the start of its keys | The name follows it in each key, so no answer changes. The partitions share their place in the indexes, at the cost of one large partition. | Kept. |
| The choice of a shard or of a decision group | A client can aim at one. It can anyway, by using one partition, and the Rust client aims its ids on purpose. | Kept. |
| A run's Bloom filter | One block is read for nothing. | Kept. |
| The hash of a vote's writes, and the digests of replicas | These look for our own bugs. A collision could hide one, but cannot make two runs differ. | Kept. |
| An application's number, 64 bits of the SHA-256 of its name | Two applications would share their ids. Only an administrator names one, and an administrator can act as any. | Kept. |
