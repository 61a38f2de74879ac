# After a coordinator's restart, a TypeScript program outlived `close`

**Found** on `4aec8128` by an independent check of the fixes to the clients. It came with `cbac83d8`: the clients of 76122f10 and 372662da pass.

**How it shows.** A coordinator is killed, and started two seconds later. The program then closes its client, but four or five sockets to that coordinator stay open. In one run each, it ended 55 s late without TLS, and 7 s late with it. No data is harmed.

**Promise.** A process lives only until `close()`, which [an earlier fix](typescript-outlives-close.md) was to ensure.

**Cause.** `Connection` hands its `AbortSignal` to `net.connect`. A second after a refused connection, grpc-js dials again although the client is closed, as its trace shows. The signal is aborted by then. Node.js 20.20 reports `AbortError`, yet the socket connects, and nothing owns it.

**Fix.** Node.js destroys such a socket as it is made, and `connect` then revives it. So a dial after `close` gets a fresh signal, which aborts on the next tick, before the socket dials. That costs nothing.

**Not chosen.** An address that cannot be dialled. The socket would fail a second time, when grpc-js may no longer listen for errors.

**Tests.** `sdk/typescript/test/close.test.ts`. The script is [`typescript-leaks-sockets-after-a-restart.py`](../../testing/defects/typescript-leaks-sockets-after-a-restart.py).
