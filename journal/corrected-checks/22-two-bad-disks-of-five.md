# Two bad disks of five

The model of rejoining follows [the new rule](../bugs/majorities-that-did-not-serve.md#two-bad-disks-of-five), and lets a second disk go bad at more times. An independent review, by reading and by running
most cases, found it as strict: no check or bound changed. It asked that the case of progress be seen to hold, and that the guarantees name the cases that lose a commit. Both were done.
Three planted bugs about late leaders and large entries were adapted to renamed code. A review by reading found that they plant the same bugs, and each is still caught.
