# A timer was judged by the wrong tokens

**Fixed.** It came with [the check of timers' rights](revoked-tokens-timers-fire.md), and was in no release. **Found by** an independent check of the fixes for timers, keys and healing.

**How it showed.** A refund that the root token had set with `Ledgerline-App: shop` failed, since the shop's own token could not transfer. The timer of a revoked token for the name `root` fired.

**Cause.** A timer went by the application whose id it had, and the name `root` stood for the root token.

**Fix.** It names the application of the token that sent it, and only if that token can be revoked.

**Cost.** None beyond that of the check itself.

**Tests.** `test_a_token_that_is_named_root_does_not_pass_for_the_root_token`, and [`timers-go-by-the-wrong-tokens.py`](../../testing/defects/timers-go-by-the-wrong-tokens.py).
