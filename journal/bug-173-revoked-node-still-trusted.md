# Bug 173: a revocation exited 0 before it had taken effect

**Found by** models testing the operator's tools, the guards and the manual's caveats.

**How it showed.** After exit 0, nodes with no `api` and every gateway still trusted the revoked node. A node that started with an empty disk, on a machine with the old file, trusted it again. And a `renew` after a killed one kept the credentials that the killed one had written, which a thief had copied meanwhile.

**Cause.** The command read the result back only from nodes that it could ask, and counted the rest as done. Only a disk remembered the revocation. `renew` took the next serial from the file, and found credentials of that serial already there.

**Fix.** The command names nodes with no `api`, unless they run from its own directory. It reads each gateway's revision from the ground nodes, and names those that have joined and lack the file. Either makes it exit 1. `renew` takes a serial above both the file's and the directory's.

A node with an empty disk asks its shard's leader for a later file, and adopts it.

**Other ways.** Every node, and every gateway, could follow its leader's file all the time. But nodes do not keep the authority's signature, so a stolen leader could hand out a high revision and keep its own revocation from its shard. An empty node takes all its state from that leader anyway. Having it exit instead would let it talk to the revoked node once a second under a supervisor.

**Cost.** An empty node trusts its machine's file until its shard's leader has answered. `revoke` and `renew` wait up to 4 s for running gateways, and exit 1 until those have the copy. `apply` never exits 0 while another machine has a node with no `api`.

**Test.** `TestARevocationNamesThoseThatItCouldNotTell`, `TestARevocationNamesAGatewayThatLacksTheFile`, `TestAnEmptyNodeLearnsOfARevocationFromItsShard`, `TestARenewalEndsWhatAKilledOneIssued`.

## The key that all members share

**Mended.** Nodes relayed for a revoked node, and checked its handshakes, under its own name: 299 datagrams and 54 handshakes in 4 s. They now do neither. `TestNothingInARevokedNodesNameIsRelayedOrChecked`.

**What was left.** A thief could put another node's name in an envelope.

**Tried first.** In the mesh's simulation, each node took a new member key at the moment when it would take the revoking file. The way for the key to get there was not built, since the change itself failed:

| who takes the file late | result |
|---|---|
| A plane with its feeders, by 5 s | No frame is lost. |
| A plane whose feeders are cut, by 0.1, 0.5 and 5 s | Its calls are silent for 0.14, 0.6 and 5.1 s. The file comes by the API, which has no detours, so that lasts as long as the cut. |
| A node that restarts with its machine's old file | It shakes hands with nobody, so it cannot ask its leader for the later file. |

A time in which both keys count only puts that off. A revocation that cuts off a sound plane is worse than a thief who can waste rate-limited work.

| not built | what it needs |
|---|---|
| Relays answer an old key with the new one, sealed to the sender and signed by the authority | Every node's public key, which the authority has not kept, and a reseal in every command that adds a node. It is the likeliest to work. |
| A key for each pair, or a cookie from each relay | An exchange before the first search. That costs a cut a round trip, and fails on a link that is one-way. |
| A signature on each envelope | About 100 µs for each, where half of all voice is relayed. |
| Trust only the addresses in the file | A sender's address can be forged, and a node behind address translation may send from another. |

## The fix: stop believing that key

A node whose file has ended any credentials refuses the member key. Each two nodes then use keys of their own, from the X25519 keys that their certificates have always named, and each step of a path is signed anew.
So there is no new secret to hand out, no change to a file or to credentials, and no upgrade step. A retired plane counts as ended, since its retirement erases its revocation from the file.

It is the table's second row, with its two objections met. Certificates are swapped with every node ahead of need, so a search waits for nothing. And a node with an old file swaps them too, so it is not cut off, which is what sank the new key.
The member key still signs those cards, but a certificate is checked only if the card echoes a cookie that went to its owner's address. A limit on the checks would have been the thief's next target.

| also weighed | why not |
|---|---|
| Every node's public key in the federation file | The authority has not kept them, `enrol` would have to rewrite the operator's file, and a gateway with an old file would lose each renewed node. |
| Pairwise keys from a secret of the authority's, as in Blom's scheme | New credentials for every node, cryptography of our own, and a bound on the number of thefts. |
| Pairwise keys from the first start | One mode in place of two, but every federation would pay the costs below, with no thief to pay them for. |

**Cost.** Nothing until credentials first end. Then:

- `revoke` and `renew` take a second longer, for which a running node still takes the member key. Without that second, frames on a detour would be lost for a round trip.
- Each node checks every other's certificate once in each life, at 200 a second, and keeps two keys for it. It sends a card every 5 s to one that has never answered.
- A node that starts needs one more round trip to reach a peer.
- Cards needed a link that worked both ways, once. That was [bug 347](bug-347-cards-over-one-way-links.md).

**Test.** `TestARevokedNodeKeepsNoKeyThatTheMeshAccepts` compared two keys, which no longer says anything. It now sends a thief's envelopes of each kind in a sound node's name, after a revocation, a renewal, a retirement and a restart, and with none as its control.
`TestARevocationCostsACutOffPlaneNoFrame`, `TestANodeThatRestartsAfterARevocationJoinsWithEitherFile`, `TestCardsEndOnceEveryNodeHasAll`. `spec/cards.pml` also holds with two restarts, in 21,594,389 states.
