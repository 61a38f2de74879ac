# A timer that was planned before an upgrade could never end

**Fixed.** An independent check found it by reading. It needed a cluster that was upgraded to version 13, or an edited cluster file.

**How it showed.** A cart could neither be paid for nor lapse, so it kept its seats and its buyer's money for good. The payment was refused with a false `condition_failed`.

**Cause.** A gateway adds the step for a timer's [registrar](lying-store-fires-a-cancelled-timer.md) only if its own layout requires version 13. That took every plan to be as new as the newest layout that its gateway had ever had.
But a coordinator on an empty or old disk takes requests under an old layout until it hears of a later one, at any time after the upgrade. And a plan can be under way for longer than `upgrade finish` takes.
If the name had been used before, the registrar went on saying that its timer had ended.

| option | verdict |
|---|---|
| The gateway confirms its layout with the catalog first | It does nothing for a plan that is under way. |
| The leader decodes every plan, to look for timers | Every sale of an upgraded cluster would pay for that. |
| A new field in the plan | d786d35b could not read it, and it is needed just while that build may run. |
| **A spare bit marks such a plan, and the leader plans it again** | Chosen. Splits have the mechanism already. A new layout now has the leader look over its attempts. |

These were decided by argument.

**A second way there.** A new cluster whose layout had never changed had its version only in the line `first_version` of its file. With that line deleted, as somebody might do for an older client, the nodes started at version 12.
A cart that was filled then was stuck in the same way after `upgrade finish`. The fingerprint now covers the line, so a node refuses such a file. Files without it keep their fingerprints.

**A third way.** The decision leader had to know of the upgrade too. A script takes the layout from a coordinator that is not in the catalog, and withholds the news until it leads again: the cart stuck.
Each batch of timestamps already names the latest layout. A marked plan now gets no timestamp while its leader's layout is older than that, and is planned again when the news comes.
That is enough, since any earlier timer of the name has a lower timestamp, so the batch was issued after that timer's layout. To hold every commit so would have made all sales wait for each change of layout.

At first only plans that set a timer were marked. So a payment that was planned before the upgrade left its registrar untold, and a lying store could then fire the timer. Now every plan about a timer is marked.

**Tests.** In `timers.rs`, the three that begin with `a_cart_ends_though`, and `a_payment_that_was_planned_before_the_upgrade_is_registered_too`. In `plans.rs`, `a_file_that_has_lost_its_first_version_has_another_fingerprint`.
In the story `upgrade` a third of the runs hold such a commit back. But 135 runs without the fix all passed, so the script is what guards it.
