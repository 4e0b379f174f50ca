# Bug 4165: an edge that came back empty lost sessions of which keepers had copies

**Found by** a model that compared the limits with the promises.

**How it showed.** An edge with no mirror was rebooted, or both members of a pair were. Its UEs had to register again, and without its disk they were not even paged.

**Cause.** A copy was used only while its holder was out of reach. One that answered that it did not have the UE was believed to have ended the session.

| option | verdict |
|---|---|
| Try any copy when all edges have denied the UE | A holder also denies a barred UE and a roamer, on purpose. |
| A keeper marks its copies when their holder says that it has begun afresh | The mark is lost with the keeper's process, and a late word marks the new copies too. |
| **An edge says whether it knows the name at all. A copy from one that does not is tried last** | Chosen. The home and the SIM guard it as any rescue. |

A keeper also tells an edge that has [begun afresh](bug-4033-a-rebooted-keeper-got-no-copies.md) the names of its UEs, so that it pages them with no disk.

**Cost.** From level 7, one more flag and one more note between edges. As after any rescue, a prepaid UE's unreported credit is held, and the first packet of a flow that its gateway still has open is refused. A UE whose first copy had not left, in its first 200 ms, still registers again.

**Test.** `TestAnEdgeThatComesBackEmptyGetsItsUEsFromTheirKeepers`. `TestAUEThatItsOwnEdgeRescuesSpendsNoCreditTwice` first failed by 15 packets, which the dead edge had delivered and not reported. A new registration at level 6 gives the same figures, and that is the known limit of an edge with no mirror. So the test lets that report go first. `TestACallThatDiesWithItsTargetIsInItsHistory` failed because its UE now keeps its session, and demands each outcome at its own level. One older story demanded that its UE register again, and now demands that it keep its session.

**Runs.** With real processes, an edge with 200 idle UEs lost its memory and its disk. All were reached with their sessions 2.4 s after their gNB had set up.

The real-process test of 4032 failed twice after this fix, since its UEs were rescued and did not register again. Their keeper now loses its memory too.

## Bug 4174: a takeover just after the fresh start forgot it

**Found by** a model that played `edge-deaths` with 2,000 UEs on starved machines. A pair began afresh, and its other member took over 0.8 s later. 75 idle UEs that had just moved there were never paged. The run's record does not show which messages were lost, so this fits it and is not shown to be its cause.

The word of a fresh start, and the wait for the keepers' names, were only in the process's memory. The edges that may not have been heard out are now a record, and a successor tells them again. The test is `TestAnEdgeThatComesBackEmptyGetsItsUEsThoughItIsTakenOverAtOnce`. That run was not repeated.
