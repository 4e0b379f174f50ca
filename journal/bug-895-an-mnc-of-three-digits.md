# Bug 895: a network with a three-digit MNC refused every standard gNB

**Found by** a model that tested the edges from outside.

**How it showed.** NG Setup for 999-123 was refused for an unknown PLMN.

**Cause.** NGAP has the six digits in order, with a filler before an MNC of two. NAS puts the MNC's third digit in the filler's place. For two digits the octets are the same. The edge used NAS's order on N2. The test gNB and a unit test had been written from the same belief, and every other test was of 001-01 or 999-70.

**Fix.** `n2.NewPLMN` and the test gNB use NGAP's order. 310-410 is `13 40 01` on N2, and `13 00 14` in NAS.

**Cost.** A gNB that shares the old mistake is now refused.

**Test.** `TestTsharkReadsAnMNCOfThreeDigitsInEveryMessage` registers, hands over and pages a UE of 310-412, and has tshark read every MCC and MNC that the edges sent, in NGAP and NAS. So the judge shares no code with either end.
