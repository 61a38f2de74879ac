# A revoked token could finish calls that it had begun

**How it showed.** A thief opened empty gRPC calls, and sent their messages 25 s after the revocation. They moved money and read new orders.

**Cause.** The token was checked once, when the headers arrived. The same went for an HTTP body, and for a request that waited in the queue, or for a leader, for up to a minute.

**Fix.** Each token has one *lease* on a coordinator (`crates/api/src/auth/lease.rs`), which every fetch of the list renews or revokes, and which all its requests share. It is asked while a body arrives, when the request is planned,
and when it leaves the queue. When a lease ends, its requests are withdrawn from the gateway, so that nothing more is sent for them. They are told "unknown", never 401, since they may have had their effect.

A copy that is already on its way to a leader is not called back, so [the leader checks it again](revoked-token-commits-late.md).

**Test.** `crates/api/src/tests/revocation.rs` takes eight kinds of request through each stage.

**Cost.** A commit that is under way when its token is revoked must be resolved with another token. While a coordinator is cut off from the catalog, requests end with the lease, and not with their own timeouts.

**Tried and dropped.** Checking again only when the body is whole, which leaves a minute in the queues. Limiting every timeout to the lease, which would cut short the requests of tokens in force.

**Checked.** An independent check raced 2,500 commits over HTTP with five revocations, one with the shard paused for 11 s, and with SIGTERM, and audited the store. Nothing that was refused had taken effect, and nothing committed late or unanswered. It only read the code for gRPC.

A later independent check raced 1,300 commits over gRPC, on streams and singly, with five revocations. Some lacked only their last byte, and once the shard was paused for 11 s beyond the revocation. Only those that were answered as committed took effect, and none that was sent after `revoke` had returned.
