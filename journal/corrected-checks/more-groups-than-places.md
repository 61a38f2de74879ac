# A reader of more groups than its gateway has places

Seed 5414259029840 of `regroup` gives each gateway fewer than seven places, and grows to seven decision groups. The simulator's reader sent a hold to all seven at once, so one was always refused, and its feed never moved.

**Why it was wrong.** A real gateway has thousands of places, and a cluster at most 64 groups.

**The replacement.** Only where the groups outnumber the places, the reader sends the refused holds again, one at a time. Every hold must still be done, and every other run goes as before.

**Review,** from reading, by a model that did not write it. As strict. Only an answer of `Overloaded` is asked again, once, and the demand that all be done comes after that. With as many places as groups, nothing is resent.
