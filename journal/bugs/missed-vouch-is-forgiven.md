# A missed vouch was forgiven

**Found** by an independent check of the fixes for lost commits.

A second true vouch, or a member on an empty disk, ended the hold-up, and a seat was sold twice. Both vouches leapt to the same term, and an empty member counted as one that could have known better.

[The first bug's page](forgotten-witness-outlasts-a-vouch.md) has the fix and its tests. The script is [`missed-vouch-is-forgiven.py`](../../testing/defects/missed-vouch-is-forgiven.py).
