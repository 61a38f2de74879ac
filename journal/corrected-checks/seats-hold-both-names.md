# Seats hold both names

The guide's recipes now store [the buyer's name beside the order's](../bugs/shared-order-name-loses-a-refund-and-a-seat.md) in a seat.
Two assertions of `tests/test_recipes.py` compared a seat's value with the order's name alone, and now compare it with `full_name`. They demand the same seats for the same orders.

An independent review, by reading, found them as strict as before.
