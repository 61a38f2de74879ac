# The Python client changed the numbers in documents

**How it showed.** A `transact` that changed one field of a document turned its total of 90071992547409.93 into another. `Equals`
of what had just been read failed for 19.90. One integer of 5,000 digits made its partition look unavailable.

**Cause.** The stores keep numbers as they are written. The client read them as floats, and Python refuses to parse so long an
integer.

**Fix.** A number that a float would spell differently is read as a `Number`: a float that keeps its text, and is written back as
that. Integers of any length are exact, and a `Decimal` can be written. An operation also takes a copy of its document, since a
caller that went on changing one changed what was committed.

**Test.** `tests/test_client_documents.py`.

**Cost.** The client writes JSON with its own few lines of Python, which is slower for large documents than the `json` module.
Arithmetic on a `Number` is a float's.

**Not chosen.** Reading every fraction as a `Decimal` would break callers that mix it with floats, or pass it to `json.dumps`.

**Checked.** An independent check read and wrote back numbers from 1e-400 to 6,000 digits, both zeros, and odd characters, also as
conditions. All stayed the same, byte for byte.

An independent check ran its script once more, unchanged, after the fix, and it passed.
