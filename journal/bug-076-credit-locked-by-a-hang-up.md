# Bug 76: a callee's detach locked the caller's credit

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** The callee detached, and a prepaid caller's voice ran on for 12 s. It was out of credit for 10 minutes, with 113 kB of 150 left.

**Cause.** The caller waited for its receiver to say what had arrived, and the anchor did not say that the session had ended.

**Fix.** The anchor says that the address has no session, and the phone then asks its home. The credit was back in 15 s. See [tables-that-refuse.md](tables-that-refuse.md) for why the anchor's word is not enough. Neither its cost nor any failed try was recorded. A callee that was only silent was left for bug 162.

**Test.** `TestCreditThatWentToAPhoneWhichHadDetachedComesBack`.
