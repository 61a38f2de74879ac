# Two tests of overload that had been eased

| test | now |
|---|---|
| Admission's overloaded shard was [given 3 s for 1](28-the-clients-gate.md) | The original is back beside it, as [an expected failure](../bugs/overload-is-noticed-late.md). |
| Overloaded windows needed only 90% of an equal share | It demands exactly equal ones again. |
