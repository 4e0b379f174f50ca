# Bug 377: a stranger drained a phone by attaching again (partly open)

**Found by** a model that tested bills and credit.

**How it showed.** An unchanged `baton phone` sent UDP at a prepaid phone that never answered, and was restarted four times. Each session cost the victim 1 MB more, and its 5 MB were gone in 10 s.

**Cause.** The limit of [bug 121](bug-121-stranger-drains-credit.md) was kept for each session. A packet names its sender's session and address, and both are new after an attach.

**Fix.** The limit is for all the sessions that a phone has not answered, together, ended ones too. What a session has cost leaves that sum when it is answered.
Past the limit a session still gets 4 kB through, so that a flood keeps no caller out. The finder's case now costs 1,015,000 bytes.

| option | verdict |
|---|---|
| No 4 kB | One flood, and nobody could call that phone for the rest of its session. |
| The sum falls with time | At 1 MB an hour, a stranger takes 24 MB a day. |
| Name the subscriber in each packet | Tells every receiver a lasting identity, and changes the frame. Not tried. |

**Cost.** One-way streams from several phones now share the plan's limit, so such a plan needs a higher `--unanswered`. Once the limit is used up, a new caller is heard for 4 kB, and again when it is answered. One more number in a phone.

**What is left.** Each further attach of the stranger costs its victim up to 4 kB. Without a lasting name for the sender, its next session looks like an honest caller, so a phone takes something of both or of neither.

**Tests.** `TestAStrangerThatAttachesAgainGetsOnlyAGreeting` and `TestWhatAnAnsweredPhoneHadSentLeavesRoomForOthers`. `TestAStrangerCannotDrainAPhoneHoweverOftenItAttaches` is marked as a known bug.
