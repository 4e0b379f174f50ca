# Three fences that lapse (open)

**Found by** a model that read the code and the manual for weakened promises. None has been seen with real processes. Nothing was built for these: the options were only weighed.

| fence | why it lapses | options |
|---|---|---|
| A receiver fences an address's earlier session only for 5 s after the later one's last packet. `TestAnEarlierSessionStaysFencedWhileTheLaterOneIsQuiet` | Sessions are numbered when they are challenged, and may get an address in another order. A restore can number them anew. | A fence for good would then shut the *right* session out for good. The home would first have to make numbers rise for each address, across restores too. |
| An anchor replica that restarts has forgotten a ticket, until it is shown again or the home's route arrives. `TestAReplicaThatHasRestartedStillRefusesAnOwnerThatATicketHasFenced` | A ticket is taken from a packet, inside the handover's gap, and is not logged. | Logging it before the packet goes on puts a disk in every gap. Logging it afterwards only shortens the window. The last receiver still fences. |
| A stalled gateway node sends out up to 400 ms of an old epoch after its stand-in has sent a later one | Gateway nodes share nothing. | They would have to agree before each packet. |
