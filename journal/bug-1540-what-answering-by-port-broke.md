# Bugs 1540 and 1541: what answering a service by its port broke

**Found by** a model that tried to break the third fix of [bug 401](bug-401-data-network-drains-credit.md), on real processes. That fix caused both.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 1540 | A phone pinged a host. Another sent it ICMP errors that quoted the first, from its own true address, and spent all its 5 MB. | An error went with the packet that it quoted, whoever sent it. | It does so only if it comes from that packet's far end. A router's counts as a stranger's, as in 0.6.0. |
| 1541 | A resolver had 300 questions open. It got 3,848 answers of 6,000. | The phone kept only its last 64 to 128 questions. | A question lasts by time, for 20 to 60 s. So an idle phone has no such port for a forger to hit. |

The same mistake was in the table of all ports: a phone with over 2,048 in use forgot some, where 0.6.0 counted only hosts. If that table turns over within a minute, the phone now answers up to 512 of the forgotten ports' hosts whole. So a phone that opens over 17 connections a second has only 0.6.0's protection from a forger of those hosts.
To forget a question at its reply was weighed too. But a resolver sends two from one port, and the second reply may be much later.

**Tests.** Without the fixes, `TestAnAnswerCoversWhatBelongsToItAndNoMore` printed "paid for is true" for a stranger's error, and `TestAnyNumberOfOpenRequestsGetTheirReplies` "of 300 replies from port 53, 192 count as a stranger's". `TestAForgerHitsFewPortsHoweverManyNamesThePhoneHasLookedUp` now asks its 5,000 questions four a second, and not in one instant, where all must now be open.
A first try let the kernel's refusals keep a question open, and `TestAForgerKeepsNoQuestionOpenByTheKernelsRefusals` printed "it still pays after 60 s".
The finder's two cases were each right three times of three, and so were their controls.

**Still open.** The fix of 1541 caused [bug 1565](bug-1565-a-burst-of-questions-opens-a-host.md).
