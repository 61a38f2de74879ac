# An explanation showed a token the id of another prefix's transaction

**Who found it.** [An independent check of explanations](../runs/a-last-look-explanations-and-flushes.md).

**How it showed.** Two tenants had tokens of one application, each for its own prefix. If one's transaction held a key that the other might read, the other's explanation named it in `held_by`. With that id it could look the transaction up, or cancel it.

**Cause.** The holder was shown to any token of the same application that could read the key.

**Fix.** It is shown only if the token has no permission with a prefix, or has `monitor`. The others read "another transaction".

**Not chosen.** To check the holder's own operations against the token. The notes do not keep them.

**Test.** `test_a_key_and_its_holder_are_shown_only_to_who_may_see_them` in `tests/test_explanations.py`.

**Cost.** A token with a prefix no longer sees its own earlier transactions named there. The feed and a ledger's entries still give it the ids of commits that touch its prefix, which can no longer be cancelled.
