# A power cut during a `rekey` defeated the vouch

**Found by** an independent check of a record of clients' calls.

**How it showed.** The power went in the first round of a `rekey` without a stop. A majority came back, with two root tokens among its hosts. With either token `status` said that a running coordinator did not answer, and
`vouch --rebooted --yes` failed, at times with words that pointed to the vouches that lose data.

**Cause.** While the catalog is down, a coordinator answers 503 to any token but its own file's. The commands took that for absence. The vouch did so for every refusal, and stopped at the first node that refused its order.

**Fix.** `Client::survey` has a coordinator that takes the token ask those that cannot check it, as it already did for store nodes. So either token sees the whole cluster. The vouch goes to each node that takes the token, names the rest, and
says to run it again with the other. A node that nobody can ask is said to refuse the token, and the vouch then calls no group beyond help.

**Rejected.** A node could go on taking the old root token, but a `rekey` may follow its theft.

**Cost.** Two runs of the command. The client knows this 503 by its words, which are those of 372662da too.

**Test.** `test_after_a_power_cut_in_a_change_of_keys_each_root_token_vouches_for_its_nodes` in `tests/test_status.py`. The script is `testing/defects/power-cut-in-a-rekey-defeats-the-vouch.py`.
