# A theft must be declared

`test_a_stolen_tokens_timer_fails_though_its_application_has_another_token` was the expected failure of [stolen-tokens-timers-fire](../bugs/stolen-tokens-timers-fire.md).
It ran the very commands of `test_a_timer_outlasts_the_replacement_of_its_token`, and demanded the opposite result. So no build could pass both.

It now revokes with `--stolen`, as that bug's page foresaw. What it demands is the same, and the other test is unchanged.

**Review**, by a model that wrote none of this. It is as strict: the timer, the second token and the demand are the same, and a failure is no longer excused.
It cannot pass by failing every revoked token's timers, since the other test forbids that. It does cover less than the old test's wish, for a plain revocation still lets the timer fire, as c05bddb9's documents promise.

The same review took in the other changes that came with the fixes for stolen tokens and restored dates. None is less strict.

| change | verdict |
|---|---|
| The access table has a row for `DELETE /v1/tokens/{id}/timers` | It admits only administrators, as the revocation does. No other row changed. |
| The unit tests of `lengthening.rs` use the new type of setter | Every earlier case remains. They add tokens and an application that are equal to the format's markers. |
| `HeldUp` in `archived_histories.rs` passes on `present_second` | Without that it would always say that the date is unknown, which the real source does not. It holds up the same requests, and the demands are the same. |
| The unit tests of `dates.rs` hear through `hear_at_once` | Each reading gets an echo of no age, which is how all were taken before. |
| `and_though_the_emptied_catalogs_log_has_outgrown_the_old_one` is no longer expected to fail | Its steps and its demand are the same. |
