# An administrator's token could no longer split a shard

**Found by** an independent check of 2afcf348, which brought it. No release has it.

**How it showed.** `shard split` with a token that had only `admin` ended with "needs a permission on a store".

**Cause.** [The order's timestamp](late-copy-removes-a-kept-host.md) came from an empty read, and every test used the root token.

**Fix.** It comes from `GET /v1/timestamps?at=now`, which any token may call. To allow any token an empty read would have opened the routes for data to all.

**Tests.** `an_administrator_who_may_read_nothing_can_split_a_shard` in `crates/cli`, and [the script](../../testing/defects/admin-token-cannot-split-a-shard.py).

**Cost.** None.
