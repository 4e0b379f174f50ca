# An SMS came twice because the edge dropped its answer (4022)

**Found by** a model tester's widest load: one across a release, and one from a stopping edge just before an Xn handover. Those two runs were not traced. The rig repeats an SMS in four ways that fit them.

**Cause.** An SMS that has no RP-ACK is sent again. The edge released an inactive UE just after it had sent it one, so the answer had no radio. It ignored an answer that crossed a release. It refused one from an Xn source, if the path switch had passed that on N2, as it can in a successor's backlog. And an edge that was stopping sent SMS though it read no answers.

**Fix.** The release of an inactive UE waits up to 2 s for the answer. An answer is taken from a connection that is being released, and any protected NAS message for 10 s after a path switch, under whichever RAN ID. An edge that is stopping sends no SMS.

**A second model tester** found that the first fix took an answer only from the last Xn source, and only while the UE was connected. Two path switches, or one and a release, still repeated the SMS. Both are now stories of the test. After such a release the edge keeps its ID for the UE for 5 s.

**Cost.** Such a release is later. A text waits for the stopping edge's successor. A UE whose answer is lost on the radio still gets its SMS twice, and so does one whose later message has passed that answer, since no NAS COUNT is taken out of order.

**Test.** `TestAnSMSWhoseAnswerCrossesSomethingComesOnce` and `TestAnEdgeThatIsStoppingSendsNoSMS`. It has no outside case of its own.
