# Bug 777: who had an address was wrong after a rehoming

**Found by** [a run](check-where-features-meet.md) in which phones of cd0bc24 kept their sessions through the upgrade and four reshapes. For two of four, `baton subscriber who-had` knew no holder at a time after `finalise`.

**Cause.** Such a session has no record of its start, only one at each home that has held it. The search took whichever came first in the homes' answers. So would it for any session of over eight days.

**Fix.** It takes the earliest. The same root gave another wrong answer: a session's end may lie at another home than its start, and if that home was silent, the session never ended. It now ends when the next holder's begins.

**Test.** `TestASessionThatHasChangedHomesIsFoundForAllItsTimeAndNoMore`.
