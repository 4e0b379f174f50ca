# Bug 930: `--slow-prepaid` stopped the calls of a plan with only voice

**Found by** a model that tested plans and balances from outside, on real processes. The call fell silent with the balance, and the history said that it was barred.

**Cause.** An overdrawn subscriber loses voice, so that its calls pass as slow data. This plan had no data.

**Fix.** At level 5 such a plan keeps voice, with the slow rate as its cap. Giving it data would have opened all other traffic.

**Test.** `TestAnOverdrawnSubscriberWithOnlyVoiceKeepsItsCalls`.
