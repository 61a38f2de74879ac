# A claim lost its seats as an upgrade finished

**How it showed.** A claim was told its seats, and a later resend was told `committed` without them. Seed 709616339150 of the simulator's `claims` found it. No release had claims.

**Cause.** A gateway takes claims once it has heard that cluster version 18 is active. The decision leader had not heard yet, and logged the commit in a record of version 17, which has no seats. The first answer came from the attempt, and later ones from the table.

**Fix.** Such a commit waits until its leader has the layout. Writing the seats ahead of the old record would work too, but nothing else reads such a log.

**Test.** `claims::a_leader_that_has_not_heard_of_the_upgrade_logs_no_claim_without_its_seats`, and the planted `claim-logged-without-its-seats`.
