# Eleven groups of twelve

**What changed.** `groups_of_twelve_have_every_coordinator_and_each_its_own_leader_and_successor`, in `crates/local/src/layout.rs`, expects twelve groups with the catalog, not five.
It demanded that all leaders and next in line be different nodes, which twelve nodes cannot give twelve groups.

**Is it as strict?** It demands that no two groups share a leader, that no two share a next in line, and the old rule for the first four decision groups and the catalog.

**Review,** by somebody who did not write it. As first changed it was less strict: it let the catalog's next in line lead a busy group, though the layout never does that.
It now demands the whole old rule again, and passes.
