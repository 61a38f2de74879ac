# `transact` reported one sale twice

Under a saved id, the Python client returned the value of a body that only writes from every call. It is the twin of
[the same bug in the Rust client](saved-id-returns-wrong-value.md), whose page has the cause, the fix, the test and the cost of both.

An independent check ran its script once more, unchanged, after the fix, and it passed.
