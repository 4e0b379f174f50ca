# Bug 272: a node that waited for a processor was "down"

**Found by** CI, which refused a whole release for it. `TestStatusWarnsOfWhatOneSiteHolds` ran `baton status` twice on a healthy federation. The first said that all was well, and the second exited 1 with `ground-1.0.1 is down`. That node's log has nothing after its start.

**How it showed again.** A follower was stopped for 150 or 250 ms and continued, and then `status` ran: 3 of 80 said that it was down, and 0 of 80 do now. In CI, some thirty federations were starting at once on the same processors. That a stall was the cause there is an inference: the run kept no counters.

**Cause.** `status` printed the mesh's word, and the mesh gives a peer up after 30 ms of unanswered datagrams, since a call cannot wait longer. The packet loop publishes that word every 250 ms, so it outlived the stall. The guards of `apply`, `restart`, `replace` and `repair` read the same word, and let a node that is "down" be stopped without asking whether its shard can spare it.

**Fix.** A peer that has just been given up is *doubted* for 500 ms. While a leader doubts one, `GET /v1/status` asks it again, within the 1.5 s that it has anyway. So the answer is "up" after a stall and "down" after a death.

| other way | why not |
|---|---|
| Call a node down only after a second of silence | For that second the guards would count on a dead node. They need the quick word about the others, and the slow one about the node that they stop. |
| Only make the test wait | It hides an untrue report. The test does now judge the status that it waited for, and not the next, because a stall of any length is possible there. |

**Cost.** For 0.75 s after a node dies, `status` takes until then to answer. Metrics and the console keep the quick word: alerts wait before they fire, and the console asks again every second.

**Test.** `TestAPeerThatWasGivenUpIsDoubtedUntilItAnswersOrIsSurelyDown` and `TestStatusDoesNotTakeAStalledNodeForOneThatIsDown`. A model that checked the changed test found it weaker than the old one, since nothing showed that the doubt reaches the status. `TestALeadersStatusIsDoubtfulBeforeAPausedNodeCountsAsDown` does, in the simulation.
