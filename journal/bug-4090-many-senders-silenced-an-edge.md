# Many senders to one UE silenced its edge (4090, 4222, 4223)

**Found by** a model tester of limits. 5,000 phones each sent one small packet to a UE, and every call at its edge was silent for up to 9 s.

**Cause.** A phone keeps a flow for each sender, so that it takes no packet twice, and can forget none of its present epoch. A successor knew only the flows in the last checkpoint. So each new sender cost a checkpoint of all earlier ones, which was also sent to the mirror and the standby. 1,000 senders made the edge code 148 MB.

**Fix.**

- Past 64 flows, a new one is written in the books, and 128 share a checkpoint. 1,000 senders now cost under 16 MB.
- A relayed phone has at most 2,048 flows from phones, and as many unsaved counts. So a checkpoint has at most half a megabyte of them, however many send. The last 256 are for phones that the UE has sent to.
- A full phone forgets a flow that has been idle for 10 s. If all of those are of its present epoch, it asks for a new one, unless it is in a call.

| option | outcome |
|---|---|
| One checkpoint a turn | Not built. At 500 senders a second, each still has a turn of its own. |
| The books alone | The sum is smaller, but one step still grows with the senders, and the state passes the 4 MiB of a message. |
| The limit alone | A UE at a ground edge keeps its epoch for good, and would be deaf to all later callers. |
| Forget a flow of the present epoch | A late copy would be taken twice, and its sender's count would begin again. |

**The same mistake for a sender (4222).** A prepaid UE has a checkpoint taken for each phone that it begins to send to. At 500 a second its edge coded 103 MB a second. Past 128 accounts, each new one is now paid for from a ration of about a twentieth of the time.

**What is left (4223).** A sender keeps an account for each receiver until its balance or rating changes, since the receiver's count goes on from where it was. So its checkpoint still grows, by about 50 bytes for each. To drop an account could bill packets that were lost, and a limit would end that UE's calls for good.

**Cost.** The books have a new entry, from level 7. Below it, each new flow still has its checkpoint, within the limit. A UE hears at most 1,792 strangers in 10 s, and in a call no more at all until it changes core. Their packets are dropped unbilled, and `edge_flows_refused` counts them.

**Tests.** `TestManySendersCostAnEdgeABoundedAmountEach`, `TestASuccessorTakesNoPacketTwiceOfAFlowThatOnlyTheBooksHave`, `TestAUEThatThousandsHaveSentToIsReachedByOthers` and `TestAPrepaidUEThatSendsToManyPhonesHasARationOfCheckpoints`. `TestKnownACheckpointGrowsWithThePhonesThatAUEHasSentTo` is expected to fail.

**Runs.** Its outside case was right three times in a row, on a machine that lost much of its time. In the first, the longest silence was 110 ms, and 1,792 of the 5,000 packets arrived.
