# Bug 903: a restart cut off a stream that the UE had asked for

**Found by** a model that tested the edges from outside.

**How it showed.** After an edge's restart a one-way stream stopped at 1 MB.

**Cause.** Only a phone's checkpoint says whom it has answered, and answering took none. The sum of what strangers had cost it was lost in the same way.

**Fix.** A change of either takes a checkpoint, before the packet leaves: nine at once, and then one a second.

| option | verdict |
|---|---|
| A checkpoint for every new host | One has up to 2,048 hosts, so a UE that scans would take the edge's loop. |
| New hosts in the books | Those are written for every packet, and 0.6.0 refuses books with an entry that it does not know. |

**Cost.** Up to one checkpoint a second for a UE that keeps meeting hosts. Such a UE loses its last second of them in a restart, until it sends to them again. The time was not measured.

**Test.** `TestAnEdgeAndItsCoreComeToAgree`.
