# Making up an outage more slowly

| change | why | review |
|---|---|---|
| Two unit tests of expiry allow a hundred periods to make up an outage, not two | To make up any lag at once [is the defect](../outcomes-after-an-outage.md): it cannot be told from a clock and ids that are ahead together. | Approved as a narrowing, with the same outage and end values. The reviewer asked for an exact value midway, which was added. |
