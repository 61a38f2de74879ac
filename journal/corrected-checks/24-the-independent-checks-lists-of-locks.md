# The independent check's lists of locks, and short-lived versions

Both were corrected by the check's author, and reviewed by somebody else, by reading and by running the check's own tests.

| change | why | review |
|---|---|---|
| Every tenth list of locks asks for 1,000, not 30 | Only a complete list proves that an id holds nothing. With every list cut short, a fresh lock was dated from an earlier send, at 5.44 s. | As strict: the rule of proof and the 5 s are the same, and more locks are judged. The reviewer asked for a doctored record with a full list of 1,000, which was added. |
| The clients at the limits read `versions_s` from the cluster file | They assumed 60 s on a cluster that kept 2, and called a true `conflict` false. | The same with the default. A run with 2 s says little about false conflicts, so the reported runs use the default. |
