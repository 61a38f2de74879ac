# Three cores for the search's generator

Fenced onto one of a run's four cores, the generator could not offer the bursts. A run now has three for it, and still three for the nodes. An independent review, from the
code, found the search as strict: the workloads and pass marks are the same, and more of the stated load arrives. Results from before and after cannot be compared.
