# Bug 379: with several gateway nodes, most silent calls are not counted

**Found by** a model that read the fix of [bug 365](bug-365-worst-drops-count-as-none.md) and tried to break it.

**How it showed.** Six calls went through two gateway nodes, and the router sent all the downlink by the first. Every radio was dead for 12 s, and both ends hung up after 8 s.
The first node counted its own 2 calls as silent and dropped. Nobody counted the other 4. With one gateway node, all 6 were counted.

**Cause.** A silence differs from a call's end only in that the far end talks on. One node hears the phone, another may pass the far end's voice, and neither tells the other.

**Why no rule at one node can mend it.** The phone's own node gets the same frames whether the radio dies or both ends hang up. The other gets the same whether the radio dies or the call is well.
So a rule that counts the drop also counts every hang-up, or every healthy call. Their reports to the ground have only totals, from which no call can be matched.

| way | verdict |
|---|---|
| The node that passes a far end's voice tells the phone's own node so, a few times a second | Chosen. |
| Send that message only from real processes | The simulation would pass because it never ran it. |
| Count at the anchor, which sees both ways | Each replica sees only its own legs, and a phone changes replicas. It would have the problem of [bug 364](bug-364-moved-calls-called-silent.md) again, on the busiest path. |

**Fix.** A node that passes voice to a phone which it does not hear sends `peer.Talkers` to the node that should hear it, twice a second for each call. It takes level 4.

The first idea was for each word to stand for a frame. That needs a word every 100 to 200 ms, and one that is late hides the drop. A word now says for how long the far end has talked without a pause.
So a silence that has already ended, with no frame missing, counts when the next word covers it.

**Cost.** About 12 bytes twice a second for each such call, against 5,000 a second of voice. A call that is heard by neither its own node nor the one that its downlink enters by can count as one drop, as in [bug 364](bug-364-moved-calls-called-silent.md).

**Test.** `TestASilentCallCountsWhicheverNodeItsDownlinkEntersBy` plays six kinds of silence by either node.

On real processes, six calls went through two nodes with all their downlink by the first, and every radio was cut for 8 s. The release before counted 3 as silent and dropped, and this one all 6.
