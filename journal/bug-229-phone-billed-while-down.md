# Bug 229: a phone paid for downlink that its interface refused

**Found by** a model testing clients and connectors.

**How it showed.** With `baton0` down, 1 MB of downlink was billed and taken from the balance, and the kernel took none. A model testing the core then found that 30 pauses of 0.5 s in a download billed 0.5 MB that no socket had.

**Cause.** The phone counts a packet as it takes it, and writes it at the end of the turn. The gateway's twin, fault 77, had been mended only there. The phone also shared the gateway's rule that drops a packet after a pause of 400 ms, although it had been paid for.

**Fix.** What a phone has counted, it delivers. Packets that a downed interface refuses wait until it is up, and meanwhile the phone takes no more. Counting after the write, as a gateway does, was rejected: the phone's
receipts, credit and windows all move when a packet is taken. Writing each packet at once would give up the joining of TCP segments.

**Cost.** One turn's packets can arrive late. They were billed and lost if the phone was stopped before its interface was up again: see [bug 358](bug-358-phone-ends-without-its-interface.md).

**Test.** `TestAPhonePaysOnlyForWhatItsInterfaceTakes`, with real processes.
