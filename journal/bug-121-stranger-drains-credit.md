# Bug 121: one phone could drain another's credit

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** A phone sent UDP to a closed port of another, and 20 MB of prepaid credit was gone in 5 s.

**Cause.** A phone pays for its downlink, and no firewall stands between two phones.

**Fix.** A phone takes at most 1 MB from one that it has not answered. One-way streams need a plan that allows more. See [strangers.md](strangers.md) for the options.

**A second fix.** Run again with real processes, the case cost 1,003,048 bytes. The victim's kernel had sent six ICMP errors, and it paid for those too. Its resets and errors now count toward the limit, which only the answers to the last packets can pass.

**Test.** `TestAFloodAtAClosedPortCostsAPhoneAMegabyte`, `TestAKernelsRefusalsCountTowardWhatAStrangerMayCost`.
