# A hand-back was called off after its farewell

**Fixed.** **Found** by `storm` seed 2000663, just after heads were packed apart from bodies. That change only shifted the run: c05bddb9 has the same code.

**How it showed.** "seats-1 has no leader that lists its keys", at the very end of the five seconds. The shard had served since 4.4 s, and then voted for nothing from 8.49 s to 8.98 s.

**Cause.** A stand-in chose the preferred leader as its heir and [bid farewell](../a-leaders-farewell.md), which waits a round trip for the notaries. In every turn of that wait it looked for the heir among the followers that keep up, which must have answered lately.
But twice a second Raft checks for a majority, and then forgets who has answered. So for one round trip nobody keeps up. The leader dropped its heir, and it cannot take a farewell back. It stood idle for 200 ms, stepped down, and left the followers to time out.

**Wrong guesses.** The report said "met 7.1s late", which suggested a slow takeover, and so the new unpacking of bodies. But that was the checker's own backlog of ids, in a queue of three. Next the check's allowance for a hand-back looked too narrow. It was right: no handover was under way.

**Fix.** An heir must have answered lately to be chosen. During the wait, which lasts 100 ms at most, it need only stay close behind: `Replica::is_still_an_heir`.
On the nodes that failed, with only this change, the run is the same until the farewell, the preferred leader has taken over by 8.54 s, and the seed passes.

The other way was to keep the heir and wait for its next answer. That fails again if the 100 ms end just after a check, so it was not built.

**Cost.** If the heir dies during the wait, and a check happens to fall in it, the shard now stands for Raft's 500 ms and not for 200 ms. It already did if no check fell there.

**Test.** `farewell::a_hand_back_goes_on_though_its_farewell_waits_through_a_check_for_a_majority` failed without the fix. The planted bug is `heir-dropped-at-a-quorum-check`.
