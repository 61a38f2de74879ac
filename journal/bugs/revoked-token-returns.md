# A late copy of its creation brought a revoked token back

**How it showed.** A creation was held up on a link, and sent again after an election. The first copy arrived after the token had been revoked.

**Cause.** The catalog set an entry whenever it was told to.

**Fix.** The registry counts its removals. A creation carries the count that it saw, and is refused, as it is applied, if that has changed. The coordinator then begins again with another token, up to eight times.
Since any copy is now harmless, a creation is also sent again after silence.

**Test.** `registry::a_late_copy_of_a_tokens_creation_does_not_undo_its_revocation`, and `a_creation_begins_again_if_another_token_is_revoked_meanwhile`.

**Cost.** The catalog's log entries and the message for a change have one more field.

**Tried and dropped.** Never sending a creation twice, which fails it at every election, and relies on no message ever being repeated. A tombstone for each revoked token, which would fill the registry.

**Checked.** An independent check [raced commits with revocations](revoked-token-keeps-calls.md), and found nothing. Another revoked 456 tokens, some as soon as they were listed, while coordinators were paused at random. None came back. It did not delay single links.
