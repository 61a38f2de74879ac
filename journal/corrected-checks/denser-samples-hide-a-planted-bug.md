# Denser samples hid a planted bug from its script

**What changed.** The planted `samples-follow-any-mark` is now caught by the unit test `samples_outlast_a_later_mark_of_the_other_history`. Its script, `resumed_majority::a_fifth_is_kept_though_a_laggard_has_brought_its_later_mark_first`, is unchanged and still runs.

**Why.** The mistake matters only if the later mark lies beyond the entries that are all sampled. Those were 64, and [are now 2,048](../bugs/resumed-majority-overwrites-a-replica.md#more-samples). The script makes about 70 sales.

**Is it as strict?** For `Samples`, yes: the unit test has a mark 8,001 entries later. It does not cover how the detector decides whether a mark is of its own history.

**Review,** by a model that did not write the change. It was less strict, since nothing caught a detector that takes every mark for its own.
`resumed_majority::also_if_that_mark_lies_where_the_samples_are_sparse` now tells the same story with over 2,048 entries. It catches that mistake, which is planted as `detector-takes-any-mark-for-its-own`.
