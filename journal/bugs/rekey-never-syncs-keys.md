# New keys could be lost to a power cut, while the cluster file named them

**How it showed.** By reading. After `init`, `rekey` or `dev --secure`, a power cut could leave a cluster file whose keys and root token did not exist.

**Cause.** Each file in `keys/` was synced, but not the directory that names them. `dev` did not sync its cluster file either.

**Fix.** The files, `keys/` and its parent are synced before the cluster file is replaced, which is one synced rename. A crash midway therefore leaves the old cluster file, and a `keys/` that nothing names.
`init` and `rekey` then say to move it aside. `dev` does that itself, where it used to refuse to start.

**Test.** `every_key_and_every_name_on_the_way_to_it_survives_a_power_cut`, in `crates/security`. It models what each sync saves, and cuts no real power.

**Cost.** Two more syncs.

**Tried and dropped.** Writing the keys under another name and renaming them. The cluster file is a second rename, so a crash could still fall between the two.

**Checked.** An independent check killed `rekey` at each of its 43 syncs, and made each fail in turn. The cluster file was never replaced before every key, `keys/` and its parent had been synced, and no failure was reported as success. It cut no real power.
