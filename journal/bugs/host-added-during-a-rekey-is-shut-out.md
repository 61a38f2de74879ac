# A host that was added during a `rekey` was shut out

**Found** by an independent check of the operator's tools.

A host that the new root token added in the first round never joined. Its authority was labelled with the token in the catalog leader's file, which was still the old one.

[The first bug's page](old-root-token-outlasts-a-rolling-rekey.md) has the fix and its tests. The script is [`host-added-during-a-rekey-is-shut-out.py`](../../testing/defects/host-added-during-a-rekey-is-shut-out.py).
