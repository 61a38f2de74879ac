# The raise to version 17 took an old loss for new

**Found by** a review of [the tests that ran below version 17](../corrected-checks/tests-below-version-17.md).

**Seen.** A decision group at version 14 had gone on from a loss three days before, which was cleared. The first start on this build expired every cursor. c05bddb9 [waived such a loss](upgrade-takes-an-old-loss-for-new.md).

**Cause.** The waiver went with the code for earlier versions.

**Fix.** A leader waives a loss that is cleared and two days old, if the cluster began before version 15 and the log has counted no outcome. Every outcome has been counted since version 17, so a later loss gets its break unless it also takes the log back that far.
A recent loss gets a break. c05bddb9 expired those cursors too, at a restart of the group.

**Options.** c05bddb9 went by having seen the old layout. But the catalog now raises that at once, often before a decision group has a leader. The log's count also outlasts a crash during the raise.

**Cost.** Like c05bddb9, it trusts the leader's clock to within a day.

**Test.** `only_an_old_and_cleared_loss_of_a_log_that_could_have_no_breaks_is_waived`. The script is `testing/defects/raise-takes-an-old-loss-for-new.py`.
