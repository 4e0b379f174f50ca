# Bug 995: a barred UE's address went to another phone before it was told

**Found by** the audit, once a model had taken out an excuse ([bug 941](bug-941-audit-rules-that-could-not-fail.md)).

**How it showed.** `one_holder` broke four times in one run of `edges`. Each UE was idle under another edge than the one that had its context.

**Cause.** The edge ended the session first, and then paged. Only the fourth page, after 6 s, went by other edges. A restart or a handover meanwhile, or a UE out of cover, meant that it was never told.

**Fix.** A barred UE keeps its session until it has been told, as a native phone does for good. Its core stops its packets. Until then it moves and is restored as any other, and an unbar finds it as it was. The second page goes by every edge. If it speaks under another, that has it register afresh, and the holder lets it go. The simulation's excuse for a barred UE's address is gone too.

**Failed try.** A Deregistration Request that went unanswered still ended the session. `TestUEsAreReachableAfterAnyLoss` showed UEs that had lost their radio link unnoticed. They are now released and paged.

**Cost.** A barred UE that cannot be reached holds its address for up to 2 h 4 min, as any such UE does. A deletion still frees the address whether or not the phone can be told.

**Test.** `TestAnEdgeAndItsUEsComeToAgree`.
