# Checks that version 13 changed

- `upgrades.rs` expects each version and protocol to be one higher, since new clusters begin at 13.
- `earlier-clients.sh` gives the earlier release's programs a copy of the cluster file without `first_version`, as the changelog tells users to. **That is a weaker demand**: before, they read a new `dev` cluster's file as it was.
- The check of saved clusters also finishes their upgrade, and then sells again.
- The planted bug `skip-by-timestamp` was missed by 60 seeds of `archive`. A new script catches it.
