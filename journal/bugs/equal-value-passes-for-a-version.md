# In a replay, another buyer's equal value passed for a version

**Found by** reading [the fix for dead versions](undone-line-keeps-a-dead-version.md), and then shown on real processes.

**How it showed.** Ann's seat had the value `held`. A bad program deleted it. Bob held it, and bought it `if` its version was his.
In a replay without the deletion, Bob's hold was aborted, but his purchase committed over Ann's hold.

**Cause.** The version had become `equals "held"`, with no mark. A version names one write, and a value may be anybody's.

**Fix** (`guard` in `crates/cli/src/restore/undone.rs`). The place is `unchecked`, unless just one earlier line wrote the key, and did so `if` absent. Only that line can then have given it a value.

**Not chosen.** To mark every such line would leave the operator each ordinary purchase to judge. To mark only keys that two lines wrote would miss a line that takes over a hold from before the instant.

**Cost.** More lines are `unchecked`.

**Test.** `test_another_buyers_equal_value_does_not_pass_for_an_undone_version` in `tests/test_undone_commits.py`.
