# A decision group that had just been added kept a shard from being refounded

**Found by** an [independent check](../runs/breaking-added-groups.md), on f6ec8edd.

**How it showed.** A shard lost power as `groups grow` began, and its leader's machine stayed down. The groups of coordinators had three members. The shard sold nothing, though its other two replicas were back.

**Cause.** Rebooted replicas refound a shard only if each decision group has known a leader of it. The new group formed on their answers, joined before the refounding began, and had known none.

**Fix** (`Growing::step`). The groups join only once the census has found every shard serving, in a round from after they formed. Until then a refounding does not ask them.

**Cost.** A growth takes up to a second longer, and does not get past its first stage while a shard has no leader.

**Test.** `regrouping_faults::a_growth_ends_whatever_fails_as_it_forms_or_proposes_its_date`.
