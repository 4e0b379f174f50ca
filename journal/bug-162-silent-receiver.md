# Uplink to a silent receiver was spent again

**Found by** a model testing the manual's caveats, and one checking a record under load.

**How it showed.** A receiver's plane was mute for 11 minutes: 2.5 MB over a balance of 4. A phone restarted while its gateway node was cut off: 27 kB over.

**Cause.** The phone took 10 minutes of silence for proof that the receiver had gone. The home knew nothing of uplink that no gateway had confirmed, or dropped it after 15 s.

**Fix.** Silence frees nothing. Reports state the open bytes, and the home holds them until every core and gateway node has [reckoned](reckonings.md). A prepaid call to a phone stops after eight unanswered CLOSEs with 64 kB open, so a dead callee no longer ties up the whole balance. Stopping voice to gateways as well was tried and taken back: an existing test rightly demands that it goes on.

**Cost.** What is open at a dead phone stays so until its session ends, about 45 minutes, where it was 10. What is open at a gateway node that never returns stays so until the node is retired and the phone attaches again. Unconfirmed uplink to a phone still comes back by a timer once the receiver's session has ended.

**Test.** `TestUplinkThatAGatewayWhichIsCutOffHasTakenIsNotSpentAgain`, `TestUplinkToAPhoneAtAMutePlaneIsNotSpentAgainInTheNextSession`, `TestWhatIsOpenAtAReceiverThatIsOnlySilentComesBackWhenItAnswers` and `TestACallToAPhoneThatNeverAnswersTiesUpLittleCredit`.
