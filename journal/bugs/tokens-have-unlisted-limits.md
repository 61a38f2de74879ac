# Tokens had limits that no document listed

**Found by** an independent check of a box office under stress, on 372662da.

**How it showed.** A token with 300 prefixes, and any token beyond about 2,048, got `400 name: is too large, or the registry is full`. The request has no `name`.

**Cause.** The API passed on the catalog's refusal, which is about its own entries.

**Fix.** The API checks the size first, and so can name the field and the limit in each case. `docs/api.md` lists both. The limits are unchanged, and it costs nothing.

**Test.** `crates/api/src/tests/tokens.rs`, and `testing/defects/tokens-have-unlisted-limits.py`.
