# One claim made the feed stop every coordinator that served it

**Who found it.** Two independent checks of 0.4, one of the clients and one of the stores.

**How it showed.** A claim whose `list_in.field` was `$serde_json::private::RawValue` committed. Each coordinator that then served that commit through `GET /v1/changes` panicked, and the reader went on
to the next, until no majority was left. It happened again after each restart, and a token for one prefix was enough. The order was read and exported as a string, `ledgerline changes` failed at it,
and so did a restore to an earlier instant, when it wrote `undone.jsonl`.

**Cause.** Two mistakes met.

- Documents may not have such a name, but only the parser said so, and a claim adds its field without the parser.
- Every stored document left through `serde_json`'s `RawValue`, which refuses text in which an object begins with that name. The feed had an `expect` on that, and reads fell back on a string.

**Fix.** A claim with such a field gets 400. And the API no longer uses `RawValue`, in either direction: `http/verbatim.rs` passes a value's text through the library without looking into it.
Reads, both feeds, exports and `undone.jsonl` share that code. A stored text that is no JSON at all, which only a faulty store node could send, now gets 502 in place of a panic or a string.
The check of stored documents in debug builds allows the name too.

| option | why it lost |
|---|---|
| Only refuse the field | Clusters and archives may hold such an order already. |
| `RawValue::from_string_unchecked` | It is `unsafe`, still panics in a debug build, and does nothing for [requests](one-bad-order-fails-its-whole-batch.md). |
| Spell the name with an escape, or put another member first | The library sees through escapes, and the name may be the only member. |
| A `Formatter` of our own, which writes bytes as they are | It uses only the library's public interface, but any caller that forgot it would print a document as a list of numbers. |
| Allow the name in all documents | Programs in Rust that read them with the same library would then misread what any buyer can write. |

**Tests.** `crates/api/src/tests/stored.rs`, and `a_list_may_have_just_the_names_that_a_document_may` in `crates/model/src/claim.rs`.
`tests/test_reserved_name.py` opens a cluster and an archive in which 0.4 committed such claims. `tests/test_awkward_text.py` sends seeded awkward text in every field of every operation, alone,
in batches and over gRPC, and takes it through reads, both feeds, exports, restores and a replay of `undone.jsonl`. `LEDGERLINE_TEXT_SEED` gives it other text.

**Fuzzing.** libFuzzer ran once, outside CI, for 250 s on three cores: 28.6 million inputs of up to 3,000 bytes, and no failure. It had the parser of documents with its patches and filters, commits and reads in JSON and protobuf,
a stream's calls, answers to reads, and the parsers of ids, dates, cursors, permissions, tokens and text files. Each commit that could be planned was written as the feed does, and had to parse back to the same operations.
It did not have the files on disk, the archive, or messages between nodes.

**Cost.** `Verbatim` relies on how `serde_json` marks a raw value, which is not a promised interface, so its own tests guard an upgrade of that library.
An order that already has the name cannot be sent back unchanged: a put of it, its line of `undone.jsonl` and a resend of its claim get 400, which names the field. A lookup still gives the claim's outcome.
