# Bug 888: histories lacked refusals, slowings and outages

**Found by** a model that tested histories from outside. The guide took an empty history to mean that the phone had never reached the network.

| how it showed | cause | fix |
|---|---|---|
| A UE with no credit was refused its PDU session three times, with no line. | The edge refuses by itself, and told nobody. | Its phone reports each such refusal, with one of seven causes, among them a wrong DNN and IPv6. |
| No line for failed authentications after keys were replaced | The SIM rejects the challenge and sends nothing. The phone keeps its report until it is served, which it never is. | The home's leader records a challenge that expires with none answered since, once a minute. |
| No line for a slowing by a change of plan | Only the calendar and the bill noted one. | So do a change of plan or balance, the walk that follows a plan's edit, and a slowing for denied downlink. |
| No line for 98 s on a dead plane, outside a call | Outages were read only to explain drops. | An `outage` line covers the time for which the subscriber stayed at that core. Its moves say where it was, or else its session's recent transfers. |

**Options not taken.** A message from the phone that says "wrong keys" cannot be authenticated, so it would prove no more than the silence does, and standard UEs would need another path. An outage event for each subscriber would cost a dead plane 25,000 events.

**Cost.** A read seeks the outages of each hour, also when there is no drop. Anybody can ask for a challenge in a subscriber's name, and so add one line a minute to its history. A node of 0.6.0 shows the five new causes as unknown.

**Tests.** `TestAHistoryHasTheRefusalOfAPDUSession`, `TestAHistoryHasTheAttemptsOfASIMWithOtherKeys`, `TestASlowingByAChangeOfPlanIsInTheHistory`, `TestAnOutageIsShownForAsLongAsTheSubscriberStayed`.
