# Bug 377: a stranger drained a phone by attaching again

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

**Second fix.** That left each further attach costing its victim 4 kB. A phone must take a greeting, since it cannot tell a stranger's next session from an honest caller. But it need not pay for it.
Past the limit a greeting is left out of the phone's count, and the kernel's refusal of it is not sent. The sender still pays. A thousand sessions had cost 4.7 MB, and now cost the limit.

**What is left.** Bytes that a phone takes free or refuses look like denied downlink, of which a replica tolerates 4 MB. It takes far fewer than the thousand attaches that were first reckoned: a new session's whole burst passes before the phone's note is back.
Ninety attaches with 125 kB each left the victim 15 kB of its next download of 125 kB. That changes no bill. `TestAStrangersAttachesSlowNoneOfItsVictimsData` is expected to fail. These ways were weighed, and none was written:

| option | verdict |
|---|---|
| The phone reports what it has refused, and is excused that | A liar would download free from a host that it never answers. |
| After one refusal, a replica itself stops each new sender at 4 kB | It cannot tell a one-way stream that the phone answered at an earlier core, and a phone of 0.6.0 never says. That would cut off honest streams. And 4 kB an attach still adds up. |
| The same, and the replica leaves greetings out of its count | Whole, if the phone tells each new replica whom it has answered. That is a new signal of up to 2,048 addresses, and a search for each packet. It is the fix left to try. |

**Tests.** `TestStrangersCannotDrainAPhoneHoweverManyTheyAre`, `TestAfterAFloodANewCallerIsGreetedFree` and `TestWhatAnAnsweredSenderHadSentLeavesRoomForOthers`. They replace four tests of the first fix, and play hosts as well: see [bug 401](bug-401-data-network-drains-credit.md).
