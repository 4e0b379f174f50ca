# Bug 909: an emergency caller waited out a dead satellite's lease

**Found by** a model that tested emergency calls from outside.

**How it showed.** A UE's plane and edge died. Under the next plane it dialled, was authenticated, and got 5GMM #22 for 60 s. A UE with no SIM got through in 0.1 s.

**Cause.** A subscriber has one session, and the home begins the next only when no core can be serving the last. A UE cannot renounce a core, so for a dead one that takes the lease.

| option | verdict |
|---|---|
| Lend the caller a stand-in | There are none by default, and the record would not name the caller. |
| A second session in each subscriber's row | Snapshots, rehoming, holds, texts and queries all go by the one latest session. |
| Take the old session over at once, with its address | A core that is only cut off would serve that address on board beside the new one. |
| **End the old session at the home, and begin a new one on another address** | Chosen. It is the home's part of a renunciation, which already keeps an address and credit from others until the old owner has stopped. |

**The fix.** When the leader would answer an edge's emergency attach with "awaiting the owner", it logs the attach again with `Overtakes`. For a silent owner that is at the first repeat, after about 700 ms. So a core that answers its recall still passes the address on. It needs level 5.

`single_owner` is about one session, and the old one gets no other owner. The old owner's lease is not touched. The edge confines the new session to emergencies, but nothing rests on that: the UE may deregister and register as usual at once. A prepaid one then has no credit until the old owner has reckoned, and one with a fixed address waits for that. `spec/overtaking.pml` has four rules, and breaks without each.

**Cost.** A copy of the SIM, at a core that is cut off from the home and still reaches its anchor, loses its way to the gateways when the caller is served. Before, it lost that at the lease's end. Its calls on board go on.

**Native phones.** A native phone says `Emergency` in every attach, since it cannot know what its user will dial. If that overtook, no attach would ever wait. One that has its memory renounces a dead core. One that has been restarted as well waited for the lease, as a UE's ordinary registration does. If the UE is not registered when its user dials, it registers for the emergency, which overtakes.

**A try for native phones** is [kept as a patch](paths/every-attach-overtakes.patch). Every attach overtakes a silent core, unless its address is fixed. The open test then passes, and no checker objects in a script with the old core cut off. It was not taken, since the new session has full service.
A second device with the SIM would be served beside the first, which the promises rule out. And a phone would lose its address whenever its last core took 700 ms to answer.
A bar on such a session, until the old cores have dropped theirs, would have to pass through profile versions, rehoming and a second attach.

**The fix for native phones.** A phone with no address has no route, so it cannot see its user dial. Its user says so, with `baton phone --emergency`. That sets a bit in the attach, which 0.6.0 ignores, and the home then treats it as a UE's emergency registration. The phone confines the session, as an edge does. `TestARestartedPhoneWaitsForNoDeadCoreToCallTheCentre` now dials that way, and demands service in 3 s. With a home that ignores the bit it printed "not within 3s". On real processes such a phone attached in 1.1 s, three times of three, and reached only the centre. Without the flag it was still waiting after 12 s.
A case with the old plane only cut off was tried too. The simulation's `single_owner` then objects, since it compares the epochs of all of a SIM's sessions, and the old plane still serves the old one. That is the cost above, which UEs have too. The checker was left as it is, and the case is not in the test.

**Tests.** `TestAnEmergencyCallerWaitsForNoSilentCore`, with no stand-ins, and `TestAnEmergencyRegistrationKeepsTheAddressOfACoreThatAnswers`. With the rig's lease of a few seconds the first was served in time without the fix, so it sets a minute.
