# Six coordinators by default

`init` now makes six where the hosts allow, because of [unseen-snapshot](../bugs/unseen-snapshot.md). Two tests in `crates/local/tests/plans.rs` had the default of five written into them. They now demand six, and are otherwise the same.
`testing/defects/idle-clocks-have-no-vote.py` needs five busy coordinators of seven, and now asks for them.

An independent review accepted this, by reading.
