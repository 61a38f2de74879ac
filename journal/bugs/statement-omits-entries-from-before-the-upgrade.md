# A statement left out the entries from before an upgrade

**Found by** an independent check of upgrades and permissions.

**How it showed.** On a cluster that f7c2f21 had made, every date before the upgrade got one timestamp, above all earlier commits.

**Cause.** A second before the first mark of all was answered with that mark.

**Fix.** It is refused, unless the mark is known to precede every commit. That is so if it is its term's first timestamp, and either the term is the first,
or the cluster file shows that a build with dates formed the cluster and no restore did.

**Cost.** A restored cluster whose original needed two elections to form refuses dates from before that original existed. Leaving `after` out gives the same statement.

**Test.** `undated::a_second_before_the_first_mark_is_refused_if_commits_were`.

**Dropped.** Logging whether the cluster was new, which would not help those that 372662da has upgraded already.
