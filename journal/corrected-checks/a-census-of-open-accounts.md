# A census of open accounts

**The change.** When the entries of an account that was never opened [were rejected](../bugs/wrong-question-finds-nothing.md), the census in `testing/chaos` began to read the balance first, and the entries only if there was one.

**Review**, by a model that did not write it. Less strict: an entry in an account with no balance went unread. Nor had the check been wrong. It was a right program, which the rejection broke.
The read is served again, and the census is again as in `c05bddb9`.

## The tests of the rejection

The same reviewer rewrote `tests/test_misreads.py` and `sdk/conformance/test_misreads.py`, which demanded that 400. They now demand the empty page and a warning that names the field.
The conformance test keeps one filter of its two. The cases in which a document clears a filter are in the Python test, and beside `Lookalike`.
`test_a_neighbours_read_of_the_balance_hides_no_misspelt_account` went with the rule that it tested, since a missed warning does no harm.

**Second reading,** by a model that wrote neither. They were less strict in one case, and have been mended. Each of the three mistakes must still be named, by the command and within `transact`, and each client must log the warning.
But no test of a running cluster demanded a warning for an operator such as `$gt` any more. The Python test now does. The census is byte for byte that of `c05bddb9`.
Two things are no longer asked, because they no longer hold: that a document on a later page clears a filter, and that a warning survives a neighbour's read of the balance. Either way the answer is that of `c05bddb9`.
