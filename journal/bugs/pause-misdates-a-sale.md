# A sale at the end of a pause was dated at its beginning

**Found by** an independent check of the commit path.

**How it showed.** All coordinators were stopped for 6 s. One or two of nine sales that were sent in the last 0.2 s were dated 6 s early.

**Cause.** The catalog's leader kept its term, and issued timestamps before it had heard any clock again.

**Fix.** It issues none [until a current mark is logged](../dates.md#a-date-is-true-or-absent). Readings that waited out the pause in a socket would say
that no time had passed, so the upper bound on the date falls by over a second only once it has stayed low for 0.3 s.

**Cost.** After a pause of over 2 s, the first timestamps wait for one reminder and one entry.

**Test.** `undated::a_sale_at_the_end_of_a_pause_has_the_date_of_that_end`, with a monotonic clock that counts the pause and one that does not.
