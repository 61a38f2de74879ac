# `status` before any node listens

`two_wiped_replicas_wait_until_an_operator_vouches` kills and starts every node since `bec315b0`, and then asks for `status` until it gives its advice.
It took any failure of `status` for its own, and the first can come before a node listens. That failed one run of CI on a busy machine.

It now waits on while `status` says that no node answered. The advice, the deadline and every later assertion are unchanged.
The other tests that ask in this way keep some node running, or first wait for one to answer.

**An independent check** agreed that the old test was wrong. Our first correction forgave any failure of `status`, a panic too, and was narrowed as it asked.
