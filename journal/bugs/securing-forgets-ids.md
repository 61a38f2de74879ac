# Securing a cluster forgot its ids

**How it showed.** After `rekey` had secured a cluster, an application that resent a payment under its old id paid twice, and
`resolve` called a paid order cancelled. So did `resolve --as-app` with a mistyped name.

**Cause.** Outcomes are kept by id and application. Those from before there were tokens were filed under the root token's
application, where no other looked. And any name was taken for an application, with no outcomes.

**Fix.** Ids from before are now nobody's, and the root token has an application of its own. A decision group that finds no
outcome for an application's id looks among nobody's. That tells an application only what anyone could ask before the cluster was
secured, and cancels nothing. All nodes of a majority are secure or none is, so no outcome can be added to nobody's afterwards.

`--as-app` and the header `Ledgerline-App` get 403 for a name that has never had a token. Revoking a token records its
application's name in the catalog, so that its ids can still be resolved.

**Test.** `an_id_keeps_its_outcome_when_the_cluster_is_secured` and
`nothing_is_called_cancelled_in_the_name_of_an_application_that_never_was`, in `crates/cli/tests/cluster/access.rs`.

**Cost.** On a secure cluster, each new id costs a second search of the outcomes in memory, which was not measured. The root
token's ids are filed under another number, which changes the meaning of stored outcomes. Taking `[security]` out of a cluster
file, which was never supported, now hides the root token's ids as well as the applications'. A coordinator that has not heard
from the catalog since it started answers `--as-app` with 503, as it does the application's own token. Only 256 names are kept
beyond their last token, so that they cannot fill the registry.

**Not chosen.** Looking under the root token's application, without separating the two, would have shown every application the
root token's later ids.

**Checked.** An independent check found that committed, aborted and cancelled ids all kept their outcomes, and that four near
misses of a name were refused. It also pointed out that an operator who names another real application, or uses the root token
over HTTP and names none, still heard "cancelled". [That is fixed too](admin-calls-a-sale-cancelled.md).

An independent check ran its script once more, unchanged, after the fix, and it passed.
