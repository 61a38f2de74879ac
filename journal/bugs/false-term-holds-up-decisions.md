# A store holds up a decision leader with a false term

**What you would see.** A store that has been taken over can hold up a new decision leader, by naming a term that only a vouch could have reached.

**What to do.** Stop its nodes, and do what `status` says.

**Open.** It is the cost of the fix for [forgotten-witness-outlasts-a-vouch](forgotten-witness-outlasts-a-vouch.md), and was found by reading that.

**How it shows.** A shard answers a new leader's roll call with a term that is 1,500 or more ahead. The group then sells nothing.

**Cause.** Such a term is the sign that the leader has missed a vouch, and the commits after it. A shard has no proof of a term, so a false one looks the same. To disbelieve it could call a paid order aborted.

**Towards a fix.** Coordinators could sign each term that they tell a shard. That changes the protocol, and has not been tried.

**Expected to fail:** `forgotten::so_does_one_that_names_terms_which_only_a_vouch_could_reach`, in the simulator.
