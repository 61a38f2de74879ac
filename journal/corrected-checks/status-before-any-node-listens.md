# `status` before any node listens

`two_wiped_replicas_wait_until_an_operator_vouches` kills and starts every node since `bec315b0`, and then asks for `status` until it gives its advice.
It took any failure of `status` for its own, and the first can come before a node listens. That failed one run of CI on a busy machine.

A failed `status` now counts as one that lacks the advice. The advice, the deadline and every later assertion are unchanged. The other tests that ask in this way keep a coordinator running.
