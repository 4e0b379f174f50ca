# Bug 268: a prepaid call came back late after a fade

**Found by** a model that reviewed the fixes to credit. The fix of [bug 162](bug-162-silent-receiver.md) caused it.

**How it showed.** The callee faded for 12 s, and heard its prepaid caller up to 2 s after the fade's end. The promise is 100 ms.

**Cause.** A prepaid call stopped after eight unanswered CLOSEs with 64 kB open, whatever its balance. It went on only at an answer, and asked once a second.

**Fix.** No answer can be in time: the first frame must be on its way already. So the call now stops only once it also has a sixteenth of the remaining credit open. A call that has stopped asks every 100 ms.

| other way | why not |
|---|---|
| Go on at the callee's first frame | That takes two trips between the phones, and a muted callee sends none. |
| Send one frame in five | It ties up credit without bound, and four frames in five are still lost for a round trip. |
| Never stop | A dead callee locks the whole balance for 45 minutes, which was bug 162's. |

**Cost.** A call to a dead phone ties up a sixteenth of the credit, or 80 kB if that is more. A call that has stopped is back in a round trip and 100 ms. For G.711 through a fade of 12 s, that is one with under 2 MB left.

**Test.** `TestAPrepaidCallIsBackAtOnceAfterAFade`. `TestACallToAPhoneThatNeverAnswersTiesUpLittleCredit` keeps its bound of 128 kB, for a balance of 1 MiB in place of 1 GiB: at 1 GiB it demanded this bug.

With real processes, the callees now hear their callers after 74 to 89 ms.
