# Eleven groups of twelve

**What changed.** `groups_of_twelve_have_every_coordinator_and_each_its_own_leader_and_successor`, in `crates/local/src/layout.rs`, expects twelve groups with the catalog, not five.
It demanded that all leaders and next in line be different nodes, which twelve nodes cannot give twelve groups.

**Is it as strict?** It demands that no two groups share a leader, that no two share a next in line, and the old rule for the first four decision groups and the catalog's leader.
The catalog's next in line may now lead a late group.

It has had no review yet.
