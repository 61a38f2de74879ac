# The generator's cores, its sleeping buyers, and the rule on old locks

The benchmark changed in three ways: see [fencing the generator](../fencing-the-generator.md). An independent review, from the code, found it as strict.
Waits still run from the intended time to the same 10 s, a call that the servers drop is now sent again less often and so is less well hidden, and the new excuse for an
old lock is a subset of the old one. It also found that the generator would have kept nice -10 beside PostgreSQL alone, which favoured us. That was put right.
