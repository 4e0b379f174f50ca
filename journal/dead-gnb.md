# Billing a gNB that has died

**The problem.** Downlink is billed when it is sent on N3. An edge notices a dead gNB after 600 ms, or after 10 s if that never answers GTP-U Echo, and its UEs pay for what was sent meanwhile.

These were reasoned, and none was built:

| option | why not |
|---|---|
| Give a path up after 100 ms | It shortens the time and does not end it. Each change of a path walks all of its connections, about 25 ms for 5,000, so a gNB that merely stalls in a storm would stall its edge twice. |
| Report a count only up to the gNB's last sign of life | It is the only exact way. But every count, every receipt and every answer to a sender would need a second, lagging figure, in the books that each turn writes. A cut of only the uplink would then leave delivered bytes unbilled. |
| Probe on N2 where there is no Echo | NGAP has no request that changes nothing. TS 29.281 obliges a gNB to answer Echo. |

It stays a stated limit. A bill equals a capture of N3, which an operator can check.
