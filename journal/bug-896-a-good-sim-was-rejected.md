# Bug 896: an interrupted registration ended in Authentication Reject

**Found by** a model that tested the edges from outside.

**How it showed.** A UE answered its challenge, lost its radio link, and registered again. It refused the new challenge with #71, since it still had a partial context under that ngKSI. The edge sent Authentication Reject, after which a phone holds its SIM invalid. A stall of N2 for 7 s did the same.

**Causes.**

- The edge took every Authentication Failure but the first synchronisation failure for a wrong key.
- An answer does not name its challenge. After a stall the UE gets the request and its repeats together, and answers each. A slow SIM's second answer came after the edge had sent a new challenge, and was taken for the answer to that: a second synchronisation failure, or an AUTS that the home found false.

**Fix.** Only a MAC failure, or an answer that the home finds wrong, gets Authentication Reject. #71 gets the same challenge under the next ngKSI. Two refusals are mended, and after that the UE is released with no verdict. The edge counts its unanswered requests, and passes over the answers to earlier challenges.

| in place of a release | verdict |
|---|---|
| Registration Reject #22 | It is unprotected, so a UE may ignore its timer and wait 15 to 30 minutes. |
| Mend without end | Each resynchronisation costs the home a log entry. |

**Cost.** If a UE ignores one copy of a request and then needs a new challenge, its answer to that is passed over, and the registration takes 6 s more.

**Test.** `TestOnlyAWrongKeyGetsAuthenticationReject`. The test UE can now keep a partial context, and have a SIM that takes time.
