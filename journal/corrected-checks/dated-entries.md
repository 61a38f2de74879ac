# Checks of entries, now that they have a date and an application

Review pending.

- `http::accounts_and_transfers` compares an entry's whole JSON. It still does, and now expects `app` to be null and `time` to be near the date in the id.
- The history checker compares entries with its model without `time` and `app`, which the model cannot know. It checks apart that times never go back.
