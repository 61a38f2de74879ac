# Only a claim has seats

**What changed.** An id can be sent with two contents, and be heard of only by `resolve`. The history checker then guessed which had committed, and did not bind a claim. With seats in that answer it panicked, in seed 709616338672 of `claims`.
It now takes the content that has a claim, if only one has.

**Is it as strict?** Stricter: that transaction is now checked as bound. The seed passes, though its run has changed too.

**Review,** from reading, by a model that did not write it. Stricter. An id with two claims stays open, as it was. One with seats and no claim among its contents is now closed, and so fails in `claims::committed`. No unit test reaches the new lines.
