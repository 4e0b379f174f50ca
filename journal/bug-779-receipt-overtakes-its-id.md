# Bug 779: an SMPP receipt overtook the answer that gave its id

**Found by** [Kannel, while homes were killed](check-where-features-meet.md). Of 842 texts that were delivered, it reported 841. Its log had one receipt too many whose message it could not find.

**Cause.** The server saves texts and reads the inbox side by side. If the request that saved a text must be repeated, the report can come first.

**Fix.** Before it delivers a page of the inbox, the server waits until the batches that are being saved have been answered, on every connection. A lock would have let one slow client hold up the others' submits too.

A client that had stopped reading then held up every receipt for the 30 s of a write. The wait now ends a second after the home's answer: `TestAClientThatDoesNotReadHoldsUpNoOthersReceipts`.

**Test.** `TestNoReceiptOvertakesTheAnswerThatGivesItsID`.
