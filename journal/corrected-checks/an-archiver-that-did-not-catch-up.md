# A script judged an archive that had not caught up

`testing/defects/election-hides-a-loss-from-the-audit.py` wakes a paused archiver and stops it at once. One that runs out of time warns, and still exits with 0.
The first version of the script took the restore's refusal of the missing instant for the bug.

**The change.** It requires the archiver to say that it has every commit. Otherwise the verdict is `ERROR`.

**An independent check** compared the two versions, and ran neither. The first was wrong, since that refusal is true. The second is as strict: the line is the only difference, it cannot give a `PASS`, and an archive that has caught up is judged as before.
