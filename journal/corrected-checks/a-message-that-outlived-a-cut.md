# A message outlived a script's cut

`excuses::an_overruled_replica_that_dies_before_it_gives_up_its_files_does_so_later` cuts a node off and restarts it at the same instant. A message that was already under way could reach the new process, and the script then lost its scene.

**The change.** It waits 5 ms between the two. No assertion has changed.

**An independent check** read the change. The old script was wrong to count on a cut stopping what had been sent before it. The wait only sets the scene, and the test is as strict.
