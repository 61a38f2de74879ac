# An even group did not wait its half second for the last member

**Fixed. Found** by reading, after a review had rejected a change to the model of old disks. It was reproduced in the simulator only.

**How it showed.** Three of six coordinators, and the stores, were on old disks. Four coordinators started, the fifth 3 s later, and the only one with the last sale 0.4 s after that. The sale was called aborted.

**Cause.** An even group [does without one member](twelve-wait-for-a-dead-machine.md) after half a second. Each replica counted that from its own start. So where machines booted one after another, the time was spent before it mattered.

**Fix.** The half second begins anew whenever a member answers for the first time.

**Cost.** Beside a dead machine, replicas wait half a second from the start of the last living one.

**What remains.** A member that is later than that cannot be told from a dead one: [unnoticed-old-majority](unnoticed-old-majority.md).

**Test.** `power_cuts::the_wait_for_the_last_member_begins_when_the_last_but_one_answers`.
