# One parser, and one spelling for each document

**Problem.** A document could be accepted and then fail to parse on its shard. The shard read that
failure as "not an object", so the next patch erased the order's other fields, and such a `where` matched
every document. Separately, patches and filters parsed their texts again at each level of nesting and
for each document, so one legal request could hold a shard for minutes.

**Decision.** A coordinator parses each JSON text once, while it plans the request, and either rejects
it or puts its canonical spelling in its place (`crates/model/src/json`). A shard never parses. For it,
equality is a comparison of bytes, and a patch or a filter is one pass over two lists of members that
are already sorted. None of those functions can fail, so there is no failure to misread.

## What went wrong, and why no test saw it

There were three readings of a text, all by `serde_json`. The coordinator checked it by skipping over
it, which does not look inside strings. The HTTP front respelled it, and the gRPC front did not. The
shard parsed it into a map, and turned an error into `None`, which also meant "not an object".

| text | the check | the shard |
|---|---|---|
| `{"\ud83d": 1}` over gRPC, as JavaScript writes when it cuts an emoji in two | passed | could not make a Rust string of the name |
| a member named `$serde_json::private::RawValue`, not first in its object | passed | failed once a patch had made that member the first |

We had assumed that a text which a library accepts in one way, it accepts in every way. The tests shared
the assumption: the merge was tested on its RFC's examples, and the simulator's documents came from a
serialiser, so they were well formed and canonical already. The API's fuzz tests looked for panics, and
nothing panicked. No test had an expected answer that came from other code than ours.

The first version of this fix repeated the mistake. It kept the private name as ordinary data, and the
shard handled it correctly. But the HTTP response is written with `serde_json`, which refused the stored
document, and a fallback then sent it as one string. A Rust client would have misread it too. Such names
are now rejected.

## Options

Microseconds for one operation, the best of 15 rounds on a shared AMD EPYC. An order is 644 bytes. The
large document has 20,000 tiny members in 176 KB. "Before" is `b30e4a1`, which split a text into raw
members with `serde_json`. "A tree" is `serde_json::Value`, with the `json-patch` crate.

| | | before | a tree | ours |
|---|---|--:|--:|--:|
| an order | check, without respelling (gRPC) | 0.24 | | |
| | check and respell | 2.10 | 1.17 | 0.23, or 0.53 if out of order |
| | patch | 2.23 | 1.30 | 0.21 |
| | filter | 0.90 | 0.50 | 0.15 |
| large | check and respell | 7,100, or 30,600 if nested 30 deep | 6,500 | 800, or 3,700 if out of order |
| | patch | 9,100 | 5,600 | 190 |
| | filter | 3,900 | 3,500 | 130 |

We prefer libraries, and for an order a tree would have cost only a microsecond more. It lost for three
other reasons.

- One patch of a large document would take a shard's whole turn, and cannot be paused halfway.
- A tree rounds numbers, unless a feature is set that changes `serde_json` for the whole program.
  It also keeps the last of two equal names silently, and has the private names described above.
- Digests and stored documents depend on the spelling, so it must not change when a library does.

The price is about 600 lines of our own. A checkout over gRPC pays what it did before for the check. Under
load, with cold caches, all of the JSON code took 0.5 µs of a checkout's 164 in a profile of the servers.

## What is linear

Equality, patching and filtering read each byte once: 0.3 ns a byte for an order, and 4.2 for the worst
text that we could make. The store charges 2 ns a byte to the [meter of work](../crates/protocol/src/work.rs).
A filter is taken apart once for each query, and then a match costs no more than the document.

Parsing is linear for a text whose members are in order, at up to 9 ns a byte. Otherwise it sorts each
object, and copies each byte once for each unsorted object around it, at most 32 times. The worst that we
measured is 24 ns a byte, or 0.1 s for the largest request. That happens on the API's threads, and never
in a turn. `cargo run --release -p ledgerline-model --example json_costs` prints these figures.

## What users lose

Over gRPC a document used to come back byte for byte. Now it is respelled as over HTTP, and in return a
commit may be repeated over either. Repeated names used to be accepted, and the last one won or both were
kept, depending on the API. Now they are rejected. Numbers stay as written, because any normal form would
either round them or need arithmetic on exponents of any length.

## How we know

`crates/model/tests/json` checks acceptance, spelling, equality, series of patches and filters against a
reference that is built on `serde_json` and `json-patch`. The test suite tries 20,000 cases of each. One long
run tried 30 million texts, of which 11 million were valid, 5 million pairs for equality, 2 million series of
three patches and 5 million filters, and found no difference. Three mistakes that we made on purpose were
each caught by the short run: an escape left as written, a nested patch that replaces its object, and a
filter that compares only the start of a value.

The cluster tests in `crates/cli/tests/cluster/content.rs` all fail against the binary of `b30e4a1`.
