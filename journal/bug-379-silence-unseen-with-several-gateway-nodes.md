# Bug 379: with several gateway nodes, most silent calls are not counted (open)

**Found by** a model that read the fix of [bug 365](bug-365-worst-drops-count-as-none.md) and tried to break it.

**How it showed.** Six calls went through two gateway nodes, and the router sent all the downlink by the first. Every radio was dead for 12 s, and both ends hung up after 8 s.
The first node counted its own 2 calls as silent and dropped. Nobody counted the other 4. With one gateway node, all 6 were counted.

**Cause.** A silence differs from a call's end only in that the far end talks on. One node hears the phone, another may pass the far end's voice, and neither tells the other.

**Why no rule at one node can mend it.** The phone's own node gets the same frames whether the radio dies or both ends hang up. The other gets the same whether the radio dies or the call is well.
So a rule that counts the drop also counts every hang-up, or every healthy call. Their reports to the ground have only totals, from which no call can be matched.

| way | why it is not in the code |
|---|---|
| The node that passes a far end's voice tells the phone's own node so, a few times a second | This is the likeliest fix: the word would call `calls.sent` there. It is a new message between gateway nodes, and there was no time left to run the simulation on it. |
| Send that message only from real processes | The simulation would pass because it never ran it. |
| Count at the anchor, which sees both ways | Each replica sees only its own legs, and a phone changes replicas. It would have the problem of [bug 364](bug-364-moved-calls-called-silent.md) again, on the busiest path. |

None of these was built. The manual now says what is counted.

**Cost.** None yet.

**Test.** `TestASilentCallCountsWhicheverNodeItsDownlinkEntersBy`, marked as a known bug. It asserts the control. A fix must have it carry the new message between its two nodes.
