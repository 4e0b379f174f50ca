# Bug 201: an idle phone could not be called

**Found by** two models, one testing owners and bills and one trying the manual's caveats.

**How it showed.** Twice, a call to an idle phone went unheard for 7 s: behind address translation after a node of its plane had died, and after the session had been parked during a fade.

**Causes.** The keep-alive went only to the phone's first replica, so the router let in no other. A phone that sent now and then had no keep-alive at all.
And a parked phone was never told: it had missed the surrender, its core had dropped the session, and the anchor dropped its packets. It found out at its next probe.

**Fixes.** A phone with a keep-alive sends every replica a word that needs no answer, on arrival and every 15 s.

An anchor that is sent a packet for a parked session asks the home for a `Page`. The home sends that through the last core to the last endpoint, under the session's root key and with
the epoch of the parking, so it can be neither forged nor used again. The phone then asks to resume, which disturbs no owner. The other choice was to have the core repeat
its surrender for 35 minutes, to every phone that had merely been switched off.

**Cost.** Up to eight small datagrams a second on the air, while somebody sends to a parked phone. `TestAbsentPhoneIsParkedAndKeepsItsAddress` demanded none, which was the fault. It now demands that bound, and none without traffic.

**Tests.** `TestEveryReplicaCanReachAPhoneBehindAddressTranslation` and `TestAPhoneThatWasParkedInAFadeCanBeCalled`.

## A core that dies whole

**Cause.** An idle phone learned of it only at its next probe: after 15 s for `baton phone`, and 5 minutes with no keep-alive.

**Fix.** An anchor that has a packet for a core which has been gone for 2 s asks the home for a page. Only the phone knows which cores cover it, so every other core sends it, and the phone hears it as it hears a beacon.
The page decides nothing: the phone probes its own core, and stays if that is only cut off. The keep-alive opens the way from the other covering cores too.

| other way | why not |
|---|---|
| Idle phones listen for beacons, or probe every second | 100,000 datagrams a second for a plane, all the time. At a death all would resume at once, in the way of the calls. |
| Page at the mesh's first verdict | Every call's downlink would page while it flees, and a stall would too. |

**Cost.** Two messages to each core for a page, so a replica makes at most 50 a second. With thousands of unreachable sessions that are all being sent to, a page can wait its turn. The keep-alive is three datagrams longer for each other core in cover.

**Tests.** `TestAnIdlePhoneWhoseCoreDiesCanBeCalledAtAnother` and `TestAPageTakesNoPhoneFromACoreThatIsOnlyCutOff`.
