# Bug 322: after its link flapped, a phone tunnelled its own datagrams

**Found by** a model that tested the clients and connectors.

**How it showed.** A phone carried all its machine's traffic, with a host route to the nodes, as its own refusal advises. The link dropped for 3 s and came back with a default route.
The phone had no service 34 s later, and had looped 94 MB through its own interface.

**Cause.** The kernel deleted the host route with the link. The phone checked the way to the nodes only when it set its routes.

**Fix.** Four times a second, a phone whose routes cover a node sees which route the kernel would take there. If that is its own, it adds a host route by the next best, and deletes that when it is not needed and when it stops.
While there is no other route, it drops what it reads for a node's address. In the same case service is back 1 s after the link, and the phone sent 11 kB.

| other way | why not |
|---|---|
| A mark on the socket, and the routes in a table of their own | The machine's narrower routes would lose to the phone's, and a killed phone would leave rules behind. |
| Leave the nodes' addresses out of the routes | That takes up to 32 routes for each address, which then beat the machine's own subnet. |
| Bind the socket to an interface | One socket serves every node, and they may lie behind different links. |

**Cost.** Only a phone with no `--netns` whose routes cover a node reads the table. If it is killed, its host route stays until the link drops, or the next phone finds it.

**Test.** `TestAPhoneThatCarriesEverythingKeepsItsOwnDatagramsOutOfItsTunnel`, with real processes. It passed 20 of 20, four at a time beside other load.
