# A test that went with the healing that it tried

`healing::two_that_were_given_up_for_a_survivor_may_return` needed [a kind of healing that was undone](../bugs/two-losses-are-not-healed.md), and was removed with it.
Its replacement is **less strict**: it does not catch [the deposed leader's marks](../bugs/deposed-leader-marks-a-later-era.md). This has had no review yet.
