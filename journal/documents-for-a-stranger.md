# Documents for a stranger

**Problem.** The README read like a lab notebook, and the guarantees had 3,000 words that never said what to do on "unknown".

**Decision.** The README is a product page with one table of results. The guarantees have the promises, one row for each answer, and one line for each
known shortfall. Recovery procedures and test records have pages of their own. `cargo xtask lint` fails on a broken link, or on a cited commit that is not on main.

**The trial.** An independent reader was given only the README and `docs/`. They said correctly what is promised, what to do on each answer, how fast it
is and how to replace a machine. But they had to infer two of the answers, and stumbled in 20 places. The four that could have cost money were all in the table of answers:

- It equated 200 with "committed", though `resolve` answers 200 for an abort too.
- It did not say that ids belong to an application.
- "Fix the request" after a 422 invited a new id, and so a second payment.
- It had one row for the two kinds of 410.

All 20 were put right. We had guessed that the recovery page would be the weak one, and it had the most stumbles, but none of them was dangerous.
