# Bug 366: a repaired site that booted with its old file wedged its stand-ins' links

**Found by** a model that tested the operator's tools.

**How it showed.** A site died and was repaired. Its machine booted with the file that it had. In 6 of 8 boots a stand-in then fell out of its shard, and stayed out after that machine was switched off again. The loss of a second site stopped two shards and dropped their calls.

**Cause.** There were two.

1. The old process could shake hands, through a relay on its own machine. [Bug 280](bug-280-repair-before-the-upgrade.md)'s check of a node's place was made only for incarnation zero, since a shard refuses the others. But the mesh lies below the shard, and the old process took the stand-in's link.
2. The leader dropped its streams when the peer's life changed, and again when it changed back. The stand-in saw no change and kept its own. Its acknowledgements were then beyond anything sent, for ever.

**Fix.** Every node is told its place, which now has the incarnation too: that deletes a special case. And a node that meets a former life of a peer draws a new life of its own and shakes hands again, so both ends start afresh. That covers what no file can tell apart: a move by hand, a peer whose own file is old. `spec/lives.pml` is the model. It was written just after the code.

| also considered | why not |
|---|---|
| Draw a new life at every restart of a peer | The next handshake would look like a restart to the other end, which would draw one too, without end. |
| Say in the handshake which life of the other's one knows | Two handshakes that cross both carry the stale one, and the second resets one end alone. |
| Have the refused process exit | Any stolen node could then stop any other. |

**Cost.** 16 bytes in the handshakes of a node that has been moved. An old process no longer exits on a peer's word, unless their link had lasted: it idles until its machine has the new file. Up to 512 bytes for a peer that has restarted often.

**Tests.** `TestAProcessThatARepairLeftBehindIsRefused` has two further cases, and `TestALinkMendsAfterAnotherProcessHasSpokenInItsPeersName` is new. Both failed before the fix. The finder's script was right in 3 of 3 runs, one with the second loss.
