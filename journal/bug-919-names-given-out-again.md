# Bug 919: the next holder of a name got what was the last one's

**Found by** a model that tested texts from outside, and read the API.

**How it showed.** A deleted subscriber's report went to the next with its IMSI. So did its history, and a deleted application's token served the next of that name.

**Cause.** All three went by the name alone.

**Fix.**

- **Reports and parts.** An IMSI's epochs never fall, even between homes. So the epoch at a subscriber's creation is its generation, and each text carries its sender's. That also ends what was left of [bug 780](bug-780-deletion-voids-a-rehomed-senders-texts.md). It is noted at the creation, and not at the deletion: a note that belongs to the living subscriber moves with it, and cannot void its own texts.
- **Histories.** A number finds only the events since the IMSI's last creation. An IMSI or an address finds the earlier ones too, marked.
- **Tokens.** They are made without the homes, and so cannot carry a generation. An application is not created while a token has its name.

**Cost.** A token must be made after its application. A subscriber that is deleted and created again counts as another, even if it is the same person.

**Tests.** `TestNoReportGoesToTheNextHolderOfAnIMSI`, `TestNoPartOfADeletedSenderGoesOutAfterARehoming`, `TestAHistoryTellsTheHoldersOfAnIMSIApart`, `TestNoApplicationIsCreatedUnderAnEarlierOnesToken`.
