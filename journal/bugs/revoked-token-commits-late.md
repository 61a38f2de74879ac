# A delayed commit outlived its revoked token

**How it showed.** By reading, and then in the simulator. A commit that a link held up between a coordinator and its decision group's leader took effect whenever it arrived, more than ten seconds after its token was revoked.

**Cause.** [Only the coordinator that took it](revoked-token-keeps-calls.md) knew of the token, and a timeout is counted from the arrival.

**Fix.** A commit carries a tag of its token's entry in the registry. The leader checks that against its own copy, which must be under ten seconds old (`crates/coordinator/src/shared/tokens.rs`).
If the check fails on arrival, the commit is dropped, and a good one is sent again. If it fails when the commit is about to be logged, its keys are freed and it [gets 504](reasons-wider-than-promised.md).

**What it does not cover.** A commit that was logged in time may be replicated, and shown, later. It has its timestamp and its keys from before. A delayed `resolve` or revocation has [a check of its own](revoked-token-cancels-late.md).

**Tests.** `a_commit_that_a_link_has_delayed_does_not_outlive_its_token` and the next in `scripted/applications.rs`, and `a_commit_tells_its_leader_which_entry_of_the_registry_it_depends_on`.

**Cost.** Nine more bytes in a forwarded commit, and two searches of a small set. A leader that has not yet heard of a token delays its commits by 0.4 s at a time. One that has not reached the catalog for ten seconds
leaves them unanswered, where it used to abort them for want of a timestamp. `resolve` works as before.

**Considered.** A deadline in the message needs clocks that agree, or a round trip to compare them.

**Checked.** An independent check held ten commits in a real link until after their token's revocation. None took effect. New tokens, a restart and a pause of all coordinators for 11 s each delayed good commits by under 1 s.
