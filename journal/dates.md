# The dates of commits

Timestamps count, and say nothing of the date. Once a second the catalog logs a *mark*: a timestamp that belongs to no commit, with the majority's
date. An entry's `time` is looked up from its timestamp when it is read, and a date is turned into a timestamp the same way.

A date in each commit would be finer. But it would cost bytes on every checkout, and dates from different coordinators would not sort in commit order,
so a statement would not be a range. The price of marks is that reading entries needs the catalog.

**What it uncovered.** The catalog's log used to stand still in a quiet cluster. Now a machine that returns on an old disk has always forgotten some
of it, and in `gone_back` that forked the log. The first fix marked such a machine's other replicas as lost, and failed `slog` seed 5309332326017.
Now a leaderless replica of the catalog only stands back while a decision replica beside it is exposed.
