# A shard that waited for a merge

Reviewed by somebody who had not written the change, by reading the code and the trace.

| change | why | review |
|---|---|---|
| While a shard's merges are so far behind that writes are held back, each finished step counts as progress | In `limits` seed 838240994864, on `11ef4ae`, a leader was called idle while it finished a step every 100 ms. | The old check was wrong. A first version excused any activity of the merge, log or cleanup lanes, and was **rejected**: it would have hidden a defect that this check once found. This one is the reviewer's. A merge that makes no step for 800 ms still fails, and the wait is listed among the known shortfalls. |
