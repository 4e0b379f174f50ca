# The model of an edge's takeover

**Problem.** An edge is one process, and its calls die with its machine. The plan is a pair: the active member sends nothing until its mirror has that turn's records, and a node of the core witnesses which member may go on alone.
A first model of that, made with a prototype, held. But it made a pairing in one atomic step, had one witness, and had no handover and no process that restarts from shared memory. Those are where a real pair would go wrong.

**What was done.** `spec/takeover.pml` makes each of those a step of its own, with messages that may be lost, late or repeated. `spec/mirroredmoves.pml` puts a handover between two pairs. No code follows either yet.

## Changing the witness

A witness that is away must not stop an edge, so the members pair again with another. That is a change of membership, and the danger is the usual one: two members that ask two witnesses, and both win.

| option | outcome |
|---|---|
| The active member enters the new pairing as it offers it | Two successors, in 9,690 states. The mirror has not heard, and wins the old pairing at the old witness. |
| The mirror may claim the new pairing once it has accepted | Two successors, in 7,193 states. The active member has not heard of the acceptance, and wins the old one. |
| The mirror still honours a verdict on the old pairing | Two successors, in 9,958 states. |
| A joint step, in which the mirror must win both | Not modelled. The old witness is away, or nobody would be changing it, so that claim could never succeed. |
| **Offer, accept, enter.** Between accepting and the first copy, the mirror claims nothing. | Holds |

The price is one round trip and one copy in which the active member's death finds no successor. A pairing with no witness is the same three steps: only the active member may then go on alone.

## What else the models changed in the plan

- **A mirror that has claimed goes on answering.** The prototype's fell silent. With a false alarm and a dead witness, both members would then wait for ever. Silence is needed only from the verdict on.
- **An offer names the mirror's life.** Otherwise a mirror that comes back empty takes a repeated offer and an old frame, wins, and lacks SCTP chunks that the gNB has been told arrived.
- **A process that restarts from shared memory is still in its pairing.** Today's restart in place goes on at once. In a pair it may have been deposed meanwhile.
- **A target keeps every handover that it has accepted.** The plan said that a successor fails a handover which was not yet commanded. Only a source can know that.
- **A turn's packets leave before any message that has their count.** A last state that overtook them would bill packets that a takeover then drops.
- **The mesh and the radio pass the gate too,** and not only N2 and N3.

## Searches

| model | bounds | states |
|---|---|---|
| `takeover` | 2 turns, 2 pairings, 1 fault | 249,357 |
| | 2 faults | 1,335,338 |
| | 3 pairings | 5,526,483 |
| | Both | 32,641,303 |
| `mirroredmoves` | 2 packets, 2 takeovers | 5,854 |

**Wrong guesses.** The first draft demanded that any restarted process have all that the gNB was told. A deposed member that restarts does not, and that is harmless, since its gate never opens. The demand now falls on a member that goes on alone.
A rule for the silent mirror was taken out again: its check only restated the rule, so it proved nothing. That point is reasoned, and progress is not modelled.
