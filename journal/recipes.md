# The guide's recipes for daily jobs

Six ordinary jobs of a marketplace each needed a workaround that no page showed. Users copy such code, so the obvious way matters where it is wrong.

| job | the obvious way, and how it fails | what [the guide](../docs/guide.md#daily-jobs) does |
|---|---|---|
| Card | Charge, and refund if the hold has lapsed. A crash in between keeps the money, and a late charge can follow its refund. | The payment exists before the hold. The hold's one ending queues its capture or its void. |
| | One timer frees the seats and queues the void. If staff have freed a seat it fails, and nothing is voided. | Two timers, of which one has no condition. That costs a second registrar's row. A sweep of failed timers needed more lines, and a worker. |
| Refund | One `scan`, whose snapshot expires halfway. Or fresh pages, which miss a sale that commits behind them. | Sales check a flag, so the list is final first. |
| Closing | Pin midnight, which must be done within seconds of it. | Balances `before` a timestamp, from fresh pages of accounts. |
| E-mail | The address as the partition, which no key can erase. | A keyed hash. Whoever has its secret can still test a guess against an archive. |
| Seat map | Apply all that the prefix matches, which includes other blocks, and timers that have yet to fire. | It takes only the puts and deletes of its blocks, a whole page at a time. |
| Erasure | AES-GCM, whose fresh nonce gives a resend other content under the same id. Deleting the key's row, after which a late writer makes a new one. | AES-SIV, which shows only that one customer's field is the same twice. The row stays. |

**Do the tests bite?** Nine mistakes were made in a copy of the guide, one at a time: no check of the seats, sales that go on, one snapshot for all pages, a refund's read outside its transaction,
the present balance, an index's move outside one, a lookup without a snapshot, another block's seats, and a key's row deleted.
`tests/test_recipes.py` caught eight. It missed the one snapshot, having waited only until some store had dropped it. It now waits for each, and catches that too.

The provider in the tests is a mock, and their snapshots last three seconds instead of a minute. Nothing was timed.

## After the newcomer's run

| what [it met](runs/daily-jobs-from-the-guide.md) | change |
|---|---|
| A cancelled event kept its card sales | Both ways to pay include `listing`, and a card's refund is queued for the provider. A queued step is now part of the key. Had the refund overwritten its capture, a worker's delete could have removed it undone. Key order puts the capture first. |
| `settle_cards` did not return while sales went on | It does one page, as the other workers do. |
| The seat map went through every seat for each page | It yields only the seats that have changed. After a gap it scans again, and yields the difference. |
| It stood still for a block outside `EVENT/` | It follows the blocks' common prefix, so there is nothing to get wrong. |
| `find_orders` read one order at a time | One read for each page. |
| A midnight without a time zone | `close_day` refuses it. `timestamp_at` is released, and keeps Python's meaning of local time. |

A repeated hold still leaves an unused payment at the provider, and a cancelled event frees no seats. The guide says both.

The model that made these changes then ran five of the jobs again, on three cores of a busy machine, once at each size. It checked the map, the orders found, the provider's states and the event's balance, and all were right.

| | 2,000 sales of each kind | 20,000 |
|---|--:|--:|
| The map's CPU through the card sales | 0.7 s, for 300 pages | 6.2 s, for 2,927. It was 31.5 s. |
| Finding 100 and 1,000 orders | 0.01 s | 0.10 s. It was 3.6 s. |
| Refunding both kinds, and settling the cards | 1.8 s and 0.8 s | 12.4 s and 11.5 s |
| Closing the day | 0.3 s | 2.7 s |
