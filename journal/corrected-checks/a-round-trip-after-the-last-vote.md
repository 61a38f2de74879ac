# A test demanded that a commit ask nobody after its last vote

`timestamps::a_commit_asks_the_catalog_nothing_after_its_last_vote` guarded a saving of one round trip. That saving let [a resumed shard leader sell a seat twice](../bugs/unseen-snapshot.md): see `asked-beside-the-vote` in `testing/models/pledges.py`.

**The change.** `a_commit_asks_the_catalog_exactly_once_after_its_last_vote` has the same story and times. It demands no answer before that question, and an answer without a second.

Eight planted bugs broke conditions for a timestamp from before the last vote. No commit takes one now, so they went with that code. Their stories stay, and `stamp-before-last-vote` plants such a timestamp.

The simulator's filters are shown each message without its pledges, so that they hold back what they did before.

**Is it as strict?** It allows one more round trip, on purpose, and no second. A model that wrote none of it read both, and agreed.
