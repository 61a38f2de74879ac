# A majority of the coordinators is not enough

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** Losing three of twelve coordinators can stop a group of five, and losing two a group of three. If it is the catalog, everything stops.

**Cause.** Each group needs a majority of its own three or five members, where the requirement speaks of a majority of all the coordinators.

**Tried.** Nothing yet.

**Expected to fail:** `known_issues::any_majority_of_the_coordinators_gives_outcomes`, in the simulator.
