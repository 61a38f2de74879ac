# Failed exports stopped all sales

**Found by** an independent check of the commit path.

**How it showed.** With half of the coordinators down, every export timed out. After about twenty, every call with a token got 503.

**Cause.** Pins needed a majority's date. Each order and each resend waited for good, and at 256 the catalog refused every request, the registry of tokens too.
Changes to tokens did the same while the log took nothing.

**Fix.** [Half of the clocks are enough](entries-are-misdated.md), so the exports succeed. Each kind of order has a queue of its own, which takes no copy and drops
an order at its caller's deadline. None counts against reading the registry or the dates.

**Test.** `orders::a_backlog_of_orders_holds_up_no_tokens_and_expires`. The script no longer reaches a backlog.
