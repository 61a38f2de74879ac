# Checks of entries, now that they have a date and an application

- `http::accounts_and_transfers` compares an entry's whole JSON. It still does, and now expects `app` to be null and `time` to be near the date in the id.
- The history checker compares entries with its model without `time` and `app`, which the model cannot know. It checks apart that times never go back.

**An independent check** found both as strict for every field that was there before. The checker would not notice a wrong `app`, or a `time` that is always missing.
The same change had the checker read a scan through `Query::as_scan`, as the shards do, so that a mistake there would have been on both sides. It has its own reading again.
