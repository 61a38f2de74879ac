# `status` advised a loss where starting a node would have done

**Found by** an independent check of [bequests](../bequests.md).

**How it showed.** Only a former holder had a sale, and its process was down. `status` did not name it, and the vouches that it printed gave the sale up.

**Cause.** The advice looked only at the group's present members.

**Fix.** While a newcomer that could inherit is still empty, it names the former holder first.

**Test.** `a_former_holder_comes_before_any_vouch`.
