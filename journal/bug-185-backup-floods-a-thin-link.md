# Bug 185: a backup flooded a thin link

**Found by** a model testing replicas and disks.

**How it showed.** With 5 Mbit/s into each node, a backup of 3 MB took 47 s, and its shard committed nothing for most of that. The copies of a log and a catch-up had the same fault, and had been mended with bug 123.

**Cause.** A call is repeated every 400 ms, and each repeat was answered with the whole page again. The pages queued ahead of the log's entries.

**Fix.** A repeat of a call that has had a long reply gets only a tracer, behind the reply on the same lane. The caller sends it back, and only a repeat after that is answered again. It is the idea of the replica's nudge.

**Other ways.** Backing off still sends each page two or three times. The mesh cannot drop equal messages, since each page is sealed anew.

**Cost.** A long reply that is really lost comes one repeat later, after 800 ms. A long *request* is still repeated by a timer, which allows for 2 Mbit/s.

**Test.** `TestALongReplyIsSentAgainOnlyOnceItIsKnownToBeLost`.
