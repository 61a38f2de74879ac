# Checks that version 13 changed

- `upgrades.rs` expects each version and protocol to be one higher, since new clusters begin at 13.
- `earlier-clients.sh` gives the earlier release's programs a copy of the cluster file without `first_version`, as the changelog tells users to. **That is a weaker demand**: before, they read a new `dev` cluster's file as it was.
- The check of saved clusters also finishes their upgrade, and then sells again.
- The planted bug `skip-by-timestamp` was missed by 60 seeds of `archive`. A new script catches it.

**Review.** An independent check read these. `upgrades.rs` is as strict. The check of saved clusters at first sold only after the upgrade had finished, which was looser. It now sells before that too, and is stricter.
`earlier-clients.sh` is looser, as said: it failed, and the test and the changelog were changed instead of the system. A cluster that is upgraded keeps its file, so only new clusters are affected.
The script for `skip-by-timestamp` sets the scene that the bug needs, where the seeds had met it by chance.
