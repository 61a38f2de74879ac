# The check of the promises, while the system changes

An independent check added N31 to N55 to [the promises](../../testing/promises/promises.md), the mode `repeat.sh change`, and surface cases 29 to 34.

## Changes to existing checks

No limit, fault or seed changed. A second independent check read all four, and found the old ones wrong and the new ones as strict.

| what | why it was wrong | now |
|---|---|---|
| Surface 12 | It wanted 403 for a writer on the new `GET /v1/timestamps`, which the table of calls and tokens allows. | It wants 200, with only a timestamp. Strangers and the metrics token must still be refused. |
| Surface 25 | It crashed if it looked while a replica's standing was an object. | It goes on waiting for `sound`. |
| Surface 27 | It took the new list `spare_coordinators` for a group. | It passes over that one list. |
| The client `loyal` | It would ask a destroyed coordinator for ever. | It then moves to another. No older fault destroys a node. |
