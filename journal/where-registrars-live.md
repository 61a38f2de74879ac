# Where registrars live

**The problem.** With payments frozen, a hold that moved no money was refused as `unavailable`, and open holds stopped lapsing.
Setting, cancelling and firing each need the timer's [registrar](bugs/lying-store-fires-a-cancelled-timer.md), which was in the first ledger.
So a shop that takes cards at an outside provider stopped with a store that its holds never touch.

**Some other store must be needed.** The seats' team may lie, so a firing and a cancellation must meet in a store that is not theirs. A cancellation names only the timer, and cannot tell where that is.
`testing/models/registrars.py` tries the 256 rules by which a hold with an order needs no payments, and one with a payment needs no orders. None holds.

| option | verdict |
|---|---|
| Do not register a timer that touches only its own store | The model: a name that is used again cannot be cancelled, since its row still says "ended". And most holds write an order too. |
| Register it in a store that it touches anyway | The model: the cancellation looks in another. If it looks in all, it stops with any of them, and meets the rows of earlier timers. |
| Another shard of its own store | The first guess, and the only one of these that needs neither other store. But a team runs all of its store's shards, and could refund a paid cart in another team's ledger. One host usually has nodes of several. It also fails for a store of one shard, which is the default, and would have to forbid some merges and restores. |
| Ask its shard where the registrar is, and demand a pending row there | By argument: a liar hides one timer, lets the name be set again and lapse, and points the payment at the first one's row. It also costs a round trip. |
| A store for registrars alone | It keeps the promise, and needs neither. It costs every cluster three more nodes, and is one more store that stops all timers. Not the default, but a new cluster's file can name one. |
| Rows kept by the coordinators | They are trusted, and needed anyway, so this is the full answer. But a firing and a cancellation have different ids, and so different decision groups. Coordinators would have to hold a shard, which healing, trust and archives all rule out today. Not built. |
| **A store that is no ledger, documents first** | Chosen. It is still another store, so the promise is the same, whatever is split or merged. No message, row or step changes. |

`init` and `dev` write `registrars = ["orders", "seats"]`: a timer's is in the first that is not its own. A cluster with only seats and a ledger still uses the ledger.

**What it gains, and what it costs.** The stores that each step needs, besides seats:

| | in the ledger | in orders |
|---|---|---|
| A hold with an order: set, lapse, or confirm after a card payment | orders, payments | orders |
| A cart with an order and money | orders, payments | the same |
| A hold of seats alone | payments | orders |
| A cart that reserves money, and writes its order only when it is paid for, as the example shop's does: set or lapse | payments | **orders**, payments |

The last row is the price, and it is one more shard for those steps. While orders is away such a cart could not have been paid for either. Neither placement has been timed against the other.

**Clusters of c05bddb9 get nothing.** Their files have no list, and their registrars stay in the ledger. Only the rows there say which timers have ended, so to move them without the rows
would let a liar have any lapsed cart paid for. To move the rows is a copy between two stores under traffic, or in a restore. That is not built.

**Restores** go to a file from `init`, which would have moved an old cluster's registrars. So the layout has a copy of the list, the archive keeps that, and a restore writes it into the new file, or removes the line.
With a list, an added store no longer becomes the registrar in a restore, as it could before.

**Why a line in the file, and not `first_version`.** A restored cluster begins at the newest version, whatever its rows are. The line is in the fingerprint, so nodes that disagree about it never talk, and a disk refuses an edit.

**Tests.** `registrars.rs` in the simulator's scripts, `tests/test_holds.py`, and the planted mistakes `registrars-stay-in-the-ledger` and `restore-moves-the-registrars`.
Three in four of the random clusters that have orders use the list.
