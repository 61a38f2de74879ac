# An id that a restore has undone

`test_a_mass_deletion_is_undone_as_the_manual_says` resolves an id that committed after the restored instant. It expected `Rejected`, and since `100e54e8` expects `Unresolvable`.

**An independent check** found the old test wrong. The manual promises 410 for such an id, which the Python client documents as `Unresolvable`: to call it rejected would suggest that nothing was ever charged.
The new test is stricter, since it also matches the reason. An answer of `cancelled` or `committed` fails both.
