# Bug 309: apply gave routes to a gateway that could not forward

**Found by** a model that tested the operator's tools.

**How it showed.** A gateway core was added with no routes, started, and then given `192.0.2.0/24`, as the manual says. Its machine had Linux's default, `ip_forward=0`. `apply` exited 0, and every call to that prefix went silent.
Until the file was copied to the gateway, it stayed ready, `status` said that all was well, and 90 KB that the kernel dropped were billed.

**Cause.** A gateway judged its way out only for the routes of its own copy of the file, and the anchors go by a later one. With no routes it was ready at once, and `apply` took that for proof that it could carry any.

**Fix.**

- A gateway judges every address, and drops unbilled what it cannot route. Its own routes decide only whether it is ready. A prefix that an `ip rule` names is judged apart.
- Its word to the ground nodes each second, `peer.GoesBy`, now also has the stretches of addresses to which it has no way. It sends that from its start, and not only once the file has been revised.
- `apply` refuses to give a running node a route that lies wholly in such a stretch. That is the test by which the node would call itself not ready.
- If the way is lost between `apply` and the copy, the ground nodes make that test for it, and `status` warns.

| other way | why not |
|---|---|
| Ask only whether the machine forwards | A machine with no route to the prefix loses the calls just the same, and one that serves on its own address needs no forwarding. |
| Drop whatever is outside the gateway's own routes | Nothing would be billed, but every sound change of routes would drop its calls until the copy. |
| Have the gateway take the file first | It would have to go by a file that is not in force, and might never be. |
| Require that the new node reaches all that the old one does | A gateway for `10.0.0.0/8` that reaches only the IMS's subnet could never take over from a default route. |

**Cost.** One message a second from each gateway node to each ground node, now also at revision 0. A report has 64 stretches at most; a route in a later one is taken on trust, and is still not billed.
A node counts as running from when `status` lists it, which is up to 250 ms after its start.
A route that is taken away is not checked against the gateway whose wider route then has its addresses, since the service behind it may have ended.

**Test.** `TestAGatewayIsGivenNoRouteThatItCannotReach`, `TestAGatewayWithAnOldFileBillsNothingThatItCannotRoute`, `TestAGatewayWhoseFileLacksARouteThatItCannotReachIsNotUp`.
