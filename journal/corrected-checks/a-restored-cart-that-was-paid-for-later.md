# A restored cart that was paid for later

The recorder's check `restored` wanted every cart that was open at the restore's instant to lapse. That demanded a fault: a cart that was paid for after the instant lost its seat.
[The manual](../../docs/backup.md#restoring) now says that such a timer is `failed`. A trial of the recorder broke the old check once in 27,715 cases, with just such a cart.

The check still allows exactly one state for each cart. If the recorded history has it filled by the instant and paid for after it, and `undone.jsonl` lists its ending,
then its timer must be `failed`, and it must still have its seat, order and money. Every other cart is judged as before.

It takes the restore's word for how far the archive reaches. So it would miss a restore that left a payment out of that file and let the cart lapse too. Surface case 38 would not.

No fault, limit, seed or traffic changed. Two more violations are planted, one for each side of the rule.

**Review.** An independent check read the change, and did not run it. The old check contradicted the manual, and the new one still allows only one state.
A firing also shows in `undone.jsonl` as `timer.cancel`, but cannot excuse a cart, since the history must have a committed payment too. The gap above is the only one that was found.
