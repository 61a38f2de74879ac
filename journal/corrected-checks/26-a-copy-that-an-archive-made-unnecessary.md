# A copy that an archive made unnecessary

Reviewed by somebody who had not written the change, by reading.

| change | why | review |
|---|---|---|
| The script for a copy on a disk without room for two tables fills its peers to 82%, and then to 80% again | The peers [archived what the replica missed](../catching-up-from-the-log.md), so it became sound without the copy that the script demands. At 82% they give their archives up. | As strict: the same situation, checks and time limit. The reviewer asked that the old workload be kept as a test of catching up from an archive on a tight disk, and it is. |
