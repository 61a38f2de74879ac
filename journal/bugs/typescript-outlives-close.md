# A TypeScript process outlived `close()`

**Found** by an independent check of the clients.

**How it showed.** The process did not exit after `close()` if it followed the feed, or if a coordinator of a secure cluster was frozen.

**Cause.** The feed was not tied to its client, and grpc-js leaves a socket that is still connecting or shaking hands.

**Fix.** Closing a client ends its feeds, in Go and Java too. A small resolver gives grpc-js an address with an abort signal, which it passes to `net.connect`, so the socket is destroyed at any stage.

**Cost.** The resolver and the count of bytes use parts of grpc-js that it calls experimental, so the package keeps to grpc-js 1.14.

**Tests.** `test_closing_lets_the_process_exit_despite_a_feed_and_a_frozen_coordinator`, in all five languages. The script is [`typescript-outlives-close.py`](../../testing/defects/typescript-outlives-close.py).
