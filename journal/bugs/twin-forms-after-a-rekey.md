# A twin formed after a `rekey`

**Found** by an independent check of the fixes for lost commits.

`bootstrap` formed a second cluster although the real one was calling. After a `rekey` the caller refuses the certificate first, which the new node did not count as a call.

[The first bug's page](first-hosts-form-a-twin.md) has the fix and its tests. The script is [`twin-forms-after-a-rekey.py`](../../testing/defects/twin-forms-after-a-rekey.py).
