# A timer's shard and its registrar together can fire it after its cancellation

**What you would see.** An attacker controls the leaders of two stores' shards. A cart that was paid for is undone in a third store.

**What to do.** Keep stores on hosts of their own, so that one break-in gives only one.

**Open.** [Only those two shards](lying-store-fires-a-cancelled-timer.md) know at once that a timer has been cancelled.

**Expected to fail:** `open::trust::a_timers_shard_and_its_registrar_together_cannot_fire_it_once_it_is_cancelled`. With one liar, the same story passes.
