# Support for new expected failures

The simulated disk can refuse to punch holes, which is off by default, and the API's modelled node can open several streams through one router. A reader who wrote neither found that no existing test's inputs or demands changed.
The expected failure for `slow-start-at-the-peak` now also counts sales that stay low for over 5 s as the bug showing. That failed no run before, and fails none now.
