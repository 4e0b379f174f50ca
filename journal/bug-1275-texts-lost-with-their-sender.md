# Bug 1275: saved texts were dropped with their sender

**Found by** a model that read the limits of 0.6.0 against its promises.

**How it showed.** A cut-off core saved a text. Its sender was deleted, or moved to another realm, before the cut ended. The text was dropped.

**Cause.** The deletion erased the number to send it from. The fix of [bug 773](bug-773-deleted-senders-texts.md) therefore voided such parts.

**Fix.** The home keeps the number for as long as it has the subscriber's last session, which is a week after every core has been heard. A saved part goes out from that number, in its order, and is billed to its own session. It is joined to nothing of the IMSI's next holder, who gets no report of it. A sealed part is still dropped, since a phone can seal one at any time.

| option | verdict |
|---|---|
| Keep the number from everybody until every core has been heard | One dead plane would block the reuse of every number. |
| Ask every home whether the number has a new holder, and drop the text if so | A loss, and a new inquiry. |
| **Send it from the old number, with the time at which it was saved** | Chosen. A text that waits a week in a mailbox already outlives its number so. |

**Runs.** On real processes a phone sent a text just after its plane was cut off. Its subscriber was deleted, and the cut ended 10 s later. Before the fix nothing arrived. After it the text came once, with one record, three times of three. So it did in the control.

**Cost.** A deleted subscriber's number is stored that much longer. After a move to another realm, such a text can come behind the sender's later ones, as one in transit always could. Level 5.

**Tests.** `TestASavedTextOutlivesItsSender`, which without the fix printed `has [], and not ["ab" "c"]`, `TestADeletedSendersTextHasNothingOfTheNextWithItsIMSI`, `TestADeletedSendersNumberIsKeptOnlyForTextsThatACoreMayHaveSaved`, and a story of `TestTexts`.
The simulation now demands a deleted sender's texts too. Its first form failed seeds 4 and 9 of `TestTextingUESeeds`. In both, a UE sent half a long text before its deletion and half as the next subscriber, which must not be joined.
