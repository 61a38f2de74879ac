# A theft must be declared

`test_a_stolen_tokens_timer_fails_though_its_application_has_another_token` was the expected failure of [stolen-tokens-timers-fire](../bugs/stolen-tokens-timers-fire.md).
It ran the very commands of `test_a_timer_outlasts_the_replacement_of_its_token`, and demanded the opposite result. So no build could pass both.

It now revokes with `--stolen`, as that bug's page foresaw. What it demands is the same, and the other test is unchanged.

**Review.** It awaits one.
