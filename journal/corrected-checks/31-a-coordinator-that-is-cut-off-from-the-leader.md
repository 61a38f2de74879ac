# A coordinator that is cut off from the leader

| change | why | review |
|---|---|---|
| Under load, the check does not ask a coordinator twice running if the simulator has cut it from one that the others reach | In `rush` seed 579352271803 it drew such a coordinator ten times for three ids, and was 100 ms late. The other coordinator answered at once. | **One more excuse.** A first version, which always changed coordinator, was rejected: it would have hidden a healthy one that never answers. This is the reviewer's form. |
| That excuse is removed | [Messages now go round the cut](../bugs/nobody-relays.md). | Stricter: the check is as it first was. |
