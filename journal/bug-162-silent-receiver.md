# Uplink to a silent receiver was spent again

**Found by** a model testing the manual's caveats, and one checking a record under load.

**How it showed.** A receiver's plane was mute for 11 minutes: 2.5 MB over a balance of 4. A phone restarted while its gateway node was cut off: 27 kB over.

**Cause.** The phone took 10 minutes of silence for proof that the receiver had gone. The home knew nothing of uplink that no gateway had confirmed, or dropped it after 15 s.

**Fix.** Silence frees nothing. Reports state the open bytes, and the home holds them until every core and gateway node has [reckoned](reckonings.md). A prepaid call to a phone stops after eight unanswered CLOSEs with 64 kB open, so a dead callee no longer ties up the whole balance. Stopping voice to gateways as well was tried and taken back: an existing test rightly demands that it goes on.

**Cost.** What is open at a dead phone stays so until its session ends, about 45 minutes, where it was 10. What is open at a gateway node that never returns stays so until the node is retired and the phone attaches again. Unconfirmed uplink to a phone still comes back by a timer once the receiver's session has ended.

**Test.** `TestUplinkThatAGatewayWhichIsCutOffHasTakenIsNotSpentAgain`, `TestUplinkToAPhoneAtAMutePlaneIsNotSpentAgainInTheNextSession`, `TestWhatIsOpenAtAReceiverThatIsOnlySilentComesBackWhenItAnswers` and `TestACallToAPhoneThatNeverAnswersTiesUpLittleCredit`.

## The last timer

**How it showed.** The receiver restarted, and left its count at a mute plane. Its sender had 299,500 bytes on a balance of 200,000.
The same went for a killed gateway node whose count was at an anchor that the home could not hear.

**Fix.** The phone's question says since when the count must have been in some log. The home's leader answers once each core that may have it has answered a reckoning that was asked for since then (`home/inquiry.go`).
That is every core for a phone, and the sender's anchor for a gateway node. The leader has one request out to each core, which serves all questions and all rounds.

A number for each round, which the phone would remember, was weighed. A deposed leader hands out one that is too low. An age needs no state, and a question that is late only asks for more.

**Cost.** While any core is away, what was open at a receiver whose session then ends stays open: about 2 s of a flow of data, or 64 kB of a call. It was turned down for that reason before.
It is the price that holds already pay, and the credit comes back with the core, where an overspend does not. With no fault the times are as they were.

**Test.** `TestUplinkToAPhoneThatRestartsAndLeavesItsCountAtAMutePlaneIsNotSpentAgain`, also through the death and the pause of the home's leader, and `TestUplinkThatAKilledGatewayLeavesWithASilentAnchorIsNotSpentAgain`.
