# Bug 879: one flipped bit made a lease of 10 s one of 90 s

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A stopped ground node's `federation.yaml` lost a bit. The node came to lead, and a cut-off plane served a barred phone for as long as it was watched.

**Cause.** The node started from that unsigned copy. It took the signed document beside it only if that had a later revision.

**Fix.** Two parts, since revision 0 is never signed.

- The copy begins with a checksum, and a node refuses one that does not match, as it did one that does not parse. The checksum is a YAML comment, so the earlier release reads the file and no level gates it.
- A signed file replaces an unsigned one of the same revision. That covers copies that the earlier release wrote, and gateways, edges and empty nodes, which start from their machine's file.

To fall back on the signed document without a word was not chosen: the disk has shown that it is failing, and somebody should know.

**The same elsewhere.** The disk's `tokens.yaml` has a checksum too. A damaged revision there made the node refuse every later list. It passes over such a copy, as it did one that does not parse.

**What is left.** A machine's own file is edited by people, so it has no checksum. At revision 0, a gateway, an edge or an empty node has nothing to check it against.

**Cost.** 74 bytes.

**Test.** `TestANodeGoesByNoDamagedCopyOfTheFile`, `TestANodeGoesByNoDamagedCopyOfItsTokens`.
