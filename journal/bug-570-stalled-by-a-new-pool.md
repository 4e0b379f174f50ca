# Bug 570: a phone that took a new pool for the data network could send no more data

**How it showed.** Seed 4000 of `TestGrowthSeeds`: a phone had downlink, and no uplink for the 35 s after all was healed.

**Cause.** Its file lacked a new pool, so it sent 105 kB for a phone there in its flow to the gateway. A flow with 64 kB open takes no more data until a CLOSE is answered.
But the flow kept the first address that it had been used for, and its CLOSEs went there: to the other phone's anchor, and never to the gateway.
Once the phone had the file, it also took that anchor's answer for word that the gateway had restarted, and stopped asking.

**Wrong guesses.** First, that a late note had led the flow back to a gateway's former life; asking again changed nothing. Second, that data stayed with a former life because the answer gave another reason;
the test written for that passed without its fix. Printing the incarnations showed that the "new life" was a phone.

**Fix.** A packet that a flow cannot take makes its own destination the address for the flow's CLOSEs. Word that an address is a phone's says nothing of any gateway.

**Test.** `TestAPhoneThatTookANewPoolForTheDataNetworkCanStillSendData`.
