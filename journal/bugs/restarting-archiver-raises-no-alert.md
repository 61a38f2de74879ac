# An archiver that kept restarting raised no alert

**Found by** an independent check of recovery and backups, which suspected it from the code.

**Seen.** An archiver could take no base, and was restarted every 15 seconds. The archive's age never reached the alert's three minutes, though nothing could be restored.

**Cause.** An archiver that lacks a base raises the alert by leaving its holds where they are. Only its memory had that place, so each new process moved them.

**Fix.** An archiver that goes on with an existing log holds from index 0 until it has found or taken a good base. Every restart asks for the same, so the holds do not move.

**Cost.** Meanwhile the coordinators keep their log, as for a stalled archiver. The alert also fires if such an archiver needs over three minutes to catch up and take the base that it lacks.

**Test.** `archived_histories::so_does_one_that_keeps_restarting`. The script is [restarting-archiver-raises-no-alert.py](../../testing/defects/restarting-archiver-raises-no-alert.py).
