# A node that was away never gets the layout

**This is open.** No fix has been tried yet.

**Found** by an independent check of healing and growth.

**How it shows.** A store node that was down while every coordinator that it knew was replaced refuses the new ones. It votes but cannot lead, and `status` calls it sound.

**Cause.** A node takes layouts only from a coordinator of its own layout, and its kept layout overrides the cluster file.

**Expected to fail:** [`absent-node-never-gets-the-layout.py`](../../testing/defects/absent-node-never-gets-the-layout.py).
