# A wrong vouch for a reboot leaves no record

**Open.** It is what [the record of losses](vouched-cluster-hides-partial-sales.md) left out.

**How it shows.** An operator says that some machines only rebooted, though their disks are old, and no node that knows better answers. Commits are gone, and `status` lists no loss.

**Cause.** Every node within reach has the same bytes as after a vouch that was true.

**Not tried.** To record a possible loss after every such vouch would show it, but also end each ordinary power cut with exit status 4 and an alert, which the manual says it does not.

**Test.** The expected failure `open::vouches::a_vouch_that_wrongly_said_rebooted_is_reported`.
