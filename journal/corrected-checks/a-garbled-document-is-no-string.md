# A garbled document is an error, and not a string

**What changed.** In `no_answer_from_a_store_node_stops_a_coordinator` (`crates/api/src/tests/trust.rs`), a store node answers a read with the text `{"unclosed`. The test demanded 200, and now demands 502.
Its lies, its calls and its other demands are the same.

**Why it was wrong.** The 200 had that text as a JSON string, in the place of the document. A reader could not tell it from a document that is a string, so it was a wrong answer.
The same fallback turned [a real order](../bugs/one-claim-makes-the-feed-crash-coordinators.md) into a string.

**Is it as strict?** Yes. It demands one exact status, and still fails if the coordinator panics.

**Review.** An independent review found it as strict: the lies and the two other demands are kept, the read demands one exact status, and the old 200 was a wrong answer.
