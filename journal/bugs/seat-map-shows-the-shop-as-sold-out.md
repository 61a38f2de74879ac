# The live seat map showed the example shop as sold out

**Found by.** An independent check that ran the guide's functions as written, on release 0.4.

**Cause.** The shop stores `free`, and the map took only `free/…` for free.

**Fix.** The map takes both. Changing the shop would have stranded the seats that shops have stored.

**Test.** `tests/test_recipes_together.py`: `test_the_seat_map_shows_the_shop`.
