# Bug 373: one call was counted as several

**Found by** a model testing the clients and connectors.

**How it showed.** Four phones were in calls, and uploading. After a clean restart of one of two gateway nodes, `status` showed 10 to 12 calls for as long as the uploads lasted (2 of 2).

**Cause.** Voice goes back to its own node, and data stays at the stand-in. So the anchor has the voice's node invite the phone again and again. Each invitation made that node forget the call,
as if another had been hearing it. The next frame counted it anew, and frames that were lost just before were not counted.

**Fix.** An invitation leaves alone a call that the node has heard within 300 ms. Of any other it keeps that it has been counted in this second.

**Weighed, and left.** The invitation could say whether it is for voice, which changes a message for the sake of a figure.

**Cost.** If such a phone's voice alone is lost for over 300 ms while its upload goes on, an invitation still makes the node forget that silence.

**Test.** `TestACallCountsOnceThoughItsPhoneIsInvitedForItsData`.
