# An administrator's `cancelled` is final

| change | why | as strict? |
|---|---|---|
| `an_administrator_cancels_an_id_for_no_other_application` is replaced by `an_administrator_who_names_the_wrong_application_stops_a_sale_that_has_yet_to_arrive` | It demanded that a sale commit after an administrator had been told `cancelled`, which is [the bug](../bugs/admin-calls-a-sale-cancelled.md). | Its reason was that no other application may learn of the id. The new test demands that directly. The refusal after a commit is demanded by the test before it, which now catches `admin-sees-one-application`. |

An independent check agreed that the old test demanded the bug, and found the new one stricter.
