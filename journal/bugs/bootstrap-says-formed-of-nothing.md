# `bootstrap` printed "Formed" when it had formed nothing

**How it showed.** With the nodes' peer ports unreachable, the command succeeded and no group ever had a leader. Run again, it said that the cluster had already been formed.

**Cause.** It reported on having told the replicas that they were new. A replica ignores that if it knows better, and cannot act on it if it reaches nobody.

**Fix.** It waits until each new group has elected a leader, and fails, naming a group, once none has done so for 15 s. A repeat waits in the same way for groups that
were told but never formed. Which replicas are told, and in what order, is unchanged: that is what keeps a lost group from being formed anew.

**Test.** `mishaps::bootstrap_does_not_say_formed_of_groups_that_cannot_form`, in `crates/cli/tests/cluster`. **Cost.** It returns one election later.

**An independent check** read the change and repeated `bootstrap` on a formed cluster, and found nothing.
