# A revoked token's streams stayed open, and crowded out other callers

**How it showed.** They went on filling the room for half-sent messages, and large commits got 429.

**Cause.** A revoked token had its calls refused, but its stream was still read. Its connections kept their places too.

**Fix.** Every body that is being waited for also waits on [its lease](revoked-token-keeps-calls.md). A stream stops reading, answers the calls that it has read, and ends with `UNAUTHENTICATED`.
A connection that the token had earned is asked to close, and is closed after 5 s.

**Test.** `a_revoked_tokens_streams_and_half_sent_requests_end_at_once`, and `connections::a_revoked_token_loses_its_connections`.

**Cost.** A proxy that sends several tokens over one connection must connect again when the first of them is revoked.

**Checked.** An independent check [raced commits with revocations](revoked-token-keeps-calls.md), and found nothing. Another filled the budget with half-sent calls and streams of one token, on connections that another token had opened. Large commits went through as soon as the first was revoked.
