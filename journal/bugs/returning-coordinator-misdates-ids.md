# A coordinator that returned misdated the ids that it made

**Who found it.** An independent record of clients' calls to 0.4.

**How it showed.** A coordinator restarted while its peers could not be reached, or with its own clock 3 s out. A commit without an id that reached it then got an id from up to a minute before.
After `retention.outcomes_s` had been raised by two hours, the id was two hours ahead instead, and so was the cart's timer, which counts from the id's date.

**Cause.** A decision group's log gives the date of last resort, for when the clocks leave it in doubt.

- The first reminders after a silence echo nothing, so their clocks' readings were dropped. But the log's date in the same message was taken, and used at once.
- That date was the horizon plus today's retention. After a rise, the horizon stands still until it is the new retention behind, so the sum was ahead for that long. The ids of firings and the date at which added groups begin had the same source.

**Fix.**

- The log's date is taken only with a reading that counts, which also brings the sender's own belief. It goes into an id only half a second after it was first heard, when every clock in reach has answered.
- If exactly half of the clocks are heard and will do for timers, they bound it too.
- The horizon keeps how far it is behind the date, as the ticks in its log show. From cluster version 19 its checkpoints have that too.

| option | why it lost, by argument |
|---|---|
| Only wait for a round after the start | The silence may last for any time, or be one way. |
| Never use the log | Two clocks that disagree would then make no ids, though their groups have majorities. |
| Cap the log's date by the clocks that are heard | A fast clock among them lifts the cap. |
| Log the clocks' date itself | A majority's false jump would stay in the log. The horizon moves no faster than time. |

**Tests.** `new_ids` in the simulator, and `a_longer_retention_leaves_its_date_true` in `decision/horizon.rs`. A plain restart with a clock 3 s out did not show the bug in the simulator, so only the script has that case.

**Cost.** Where only the log can give the date, the first id comes half a second later. A checkpoint has a few more bytes. Until the upgrade is finished, a rise that no tick since the last checkpoint shows can still put
the log's date ahead, which matters only if all the coordinators have been down and their clocks disagree.

**A lead that is no bug.** With two fast clocks of six and a third coordinator cut off, the same record had carts ten minutes late. A coordinator that then hears two clocks against two cannot tell which are right, and takes the later so that no cart is early.
The manual now gives the bound, which is three hours. That run was not repeated.
