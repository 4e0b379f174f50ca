# A budget for anchors and gateways

**Problem.** Only a serving shard had a budget ([95](bug-095-overload.md)). An anchor or a gateway took calls until it was short of time, and shed by rank only then. So it kept nothing for the death of a sibling, which adds half to its load.

| option | why, or why not |
|---|---|
| A book of places at each anchor replica | A fourth controller that ends calls, and a table of calls at a hop that keeps none. |
| Raise the node's level when it has its budget | New calls rank above data and second legs, so a node with time to spare would shed those first. |
| Refuse each unproved packet at the anchor | A call's downlink can begin seconds after its uplink, and would be refused alone. |
| **The node says that it is full, and the serving shard refuses** | Chosen. It is one bit in the mesh's reports. The refusal is the one that exists, which stops both directions at their origins. |

A node counts the voice packets of first legs over 60 ms, and takes the lesser of two such windows, since a stalled sender fills one. A ground replica also says that it is full while any gateway node does. It cannot know which gateway a call that has yet to begin will use.

**What it does not do.** The budget is only stated. A loop with time to spare [cannot measure its capacity](admission.md), and one with none sheds new calls already. The bit takes about 150 ms to reach a plane, so the calls that are dialled meanwhile pass. A handover is not refused, since its anchor has the call already.

**Test.** `TestAFullAnchorOrGatewayRefusesNewCallsAndKeepsTheRest`.
