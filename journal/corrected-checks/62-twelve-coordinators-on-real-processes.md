# Twelve coordinators on real processes

`any_seven_of_twelve_coordinators_go_on_selling` is new. With four copies at once on two crowded cores, 2 runs of 20 failed, of it or of the test beside it, and the messages were not kept.
Its load and audit were then taken out. An independent check objected that nobody had shown the test to be wrong, and **they were put back**. Eight more runs on two cores passed.
With four copies on one core, which is 84 debug processes, the groups did not form within `bootstrap`'s 20 s, and a second batch was stopped after 100 s. That may be what happened, and it is not proved.
