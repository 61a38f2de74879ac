# A coordinator without a date made up an id

**Found by** an independent reading of the code behind ids.

**How it showed.** A commit without an id got 504, with an id from a lone coordinator's wrong clock. `resolve` later refused that id.

**Cause.** When no date came in time, the answer took an id from the machine's own clock, though nothing had been sent.

**Fix.** The request is turned away with 503, or `UNAVAILABLE`, and gets no id.

**Test.** `a_node_that_has_no_date_makes_no_id`, in the API's crate.
