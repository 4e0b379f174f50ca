# Bug 4045: an hour of needless pages, and a serial that came round

**Found by** a model that read the edge's code. Neither had been seen.

**The pages.** An edge pages a UE whose session has ended, unless its subscriber has registered again. When the home's answer to a challenge's request ended it, the event had no IMSI, so no edge could say so. It now has. `TestAUEThatHasRegisteredAfreshIsNotPagedByAnEdgeThatAsksItsHome` counted 15 pages in a minute.

**The serial.** A UE's records are named by a serial of 32 bits. After 2^32 UEs in one lane, a new one could get that of a UE which still lived, and overwrite its records. Serials that are in use are now passed over. From the first wrap on the last serial has a record, since the greatest is no longer the latest. A wider serial would have changed every record. The test is `TestSerialsThatComeRoundPassOverLivingUEs`.

**Cost.** After a wrap, one small record for each new UE.
