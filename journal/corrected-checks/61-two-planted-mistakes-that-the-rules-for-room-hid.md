# Two planted mistakes that the rules for room hid

| change | why | as strict? |
|---|---|---|
| `a_check_ends_although_the_offer_keeps_changing` writes values of 2 KB instead of a few bytes | A log that is mostly padding is now written again, so the offer no longer changed, and `check-begins-with-each-offer` went uncaught. | It has the same limits, and catches that mistake again. |
| `entries-take-the-merges-room` has a second edit | Entries now stop at a second, lower line too, which hid the first edit. | Its test is unchanged. |

An independent check approved the larger values. It found the second edit slightly weaker: the loss of the first rule alone is no longer shown to be caught.
