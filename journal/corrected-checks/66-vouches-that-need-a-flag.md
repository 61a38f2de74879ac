# Vouches that need a flag

`vouch --name` [now needs a flag](../bugs/vouch-needs-no-flag.md) wherever it can lose a commit. Three tests relied on its needing none.

| test | change | as strict? |
|---|---|---|
| The two expected failures in `vouching` | They give the order that now stands for a vouch with no flag. | They demand the same answer, and also that the order is rejected. |
| `after_a_power_cut_that_kills_a_disk_status_says_whom_to_vouch_for` | It expects and passes `--yes`. | It also demands a refusal without the flag. The rest is unchanged. |
| `await_a_vouch` in `testing/independent/operators.py` | It passes `--yes` for a rebooted replica, and `--accept-loss` for a coordinator's lost one. | Its checks are unchanged: nothing may be lost. |
