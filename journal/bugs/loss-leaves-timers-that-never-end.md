# An accepted loss left timers that nothing could end

**Found by** an independent check of recovery.

**How it showed.** A timer's shard lost its cancellation, or its registrar lost its setting. `timer.cancel` and `timer.set` then got `condition_failed` for ever. An overdue one stayed `pending`, and raised no alert.

**Cause.** The registrar took the timer for ended, and only a setting changes that, which the timer's own shard refused. A coordinator took the registrar's refusal of a firing to mean that the timer was gone.

**Fix.** After such a refusal the coordinator tries to mark the timer as failed, which does nothing if it is gone.
From cluster version 17, the registrar also accepts any transaction of the root token that only cancels timers. In an insecure cluster that is anybody's.

| option | why not |
|---|---|
| Let a failed timer be cancelled in any transaction | To the registrar, a shard that has lost an ending looks like [one that lies](lying-store-fires-a-cancelled-timer.md). It could have a lapsed cart paid for. |
| Let any token clear one | An application may act on a bare cancellation's answer. |
| Delete such a timer when it is due | Its seat would stay held, in silence. |

**Cost.** One more aborted transaction whenever a firing loses a race. A shard that has been taken over can tell the root token that it has cancelled a timer which has fired.

**Tests.** `timers::a_timer_whose_setting_its_registrar_has_lost_fails_and_can_be_cleared`, and [`loss-leaves-timers-that-never-end.py`](../../testing/defects/loss-leaves-timers-that-never-end.py).
