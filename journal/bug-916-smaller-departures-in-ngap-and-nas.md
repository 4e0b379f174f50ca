# Bug 916: smaller departures from NGAP and NAS

**Found by** a model that read the edge beside the standards.

| what happened | now |
|---|---|
| A UE was not told that its gNB had given up the voice flow. | It gets a Modification Command. Its next gNB is asked for the flow again. |
| A gNB's failure to set up an idle UE's session released that session. | Only the connection is released. A new session is rejected, under the UE's own PTI. |
| A UE in a gNB's second tracking area had a list without it, and was not paged there. | The list and the page have up to 16 of the gNB's areas in the network. |
| New security capabilities in a mobility registration were ignored. | Its gNBs get them. If they lack an algorithm of its NAS keys, it registers afresh. |

These go by the clauses as the finder and the fixer recalled them.

**Failed try.** The NAS library writes a list of several areas with a PLMN for each, and marks it as having one in all. Its own reader and tshark both refused that. The edge corrects the mark.

**Cost.** A UE that moves to an area which is not in its list registers there.

**Test.** `TestPeersThatDifferFromTheUsual`, `TestAnEdgeAndItsUEsComeToAgree`.
