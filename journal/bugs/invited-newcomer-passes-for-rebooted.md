# A newcomer that a founder had invited passed for rebooted

**Fixed. Found** by reading [the fix for lone newcomers](lone-newcomer-passes-for-rebooted.md), and then shown in the simulator.

**How it showed.** A shard's newcomer inherited its predecessor's files, and accepted a founder's invitation. The founder died before its log arrived. `vouch --rebooted` then took the newcomer, with no `--accept-loss`, though it lacked a sale.

**Cause.** Inherited files count as lost until the replica has taken a generation on them. A guest takes one without having asked anybody.

**Fix.** They count so until the guest has the founder's entry, also after a restart or a lapsed invitation.

**Test.** `moves::nor_if_it_has_only_accepted_an_invitation`.
