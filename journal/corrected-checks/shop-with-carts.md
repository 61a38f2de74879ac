# The ticket shop's checks, now that it uses carts

The shop's `hold` and `checkout` became `fill_cart` and `pay`. Money now leaves the buyer when the cart is filled, and a
timer returns it. Three checks called the old methods.

| Check | What changed |
|---|---|
| `tests/test_ticket_shop.py` | Rewritten for carts. The case about the id of the counter of refusals went with that counter |
| `testing/defects/shop-refuses-and-charges.py` | A payment can no longer be refused for want of money, so Bob's is refused because his cart lapsed. His first payment is still held in the network, and there is money for it when it arrives. The event's balance is now checked too |
| `shop` in `testing/independent/intruders.py` | A cart cannot be taken over, so the second buyer comes once the first cart has lapsed. The clicks race its timer. The three assertions are the same |

**An independent check** compared the two versions case by case, and found them as strict. Two cases are gone, and neither can happen now: a refusal's own commit, and a second try after a refusal.
The race of two buyers for one seat has moved from paying to filling the cart, and the race with the timer is new. Both checks of a late payment put money in the reserve first, so only the timer can stop it.
