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

**Third fix.** Bytes that a phone took free or refused looked like denied downlink, of which a replica tolerates 4 MB. A new session's whole burst passed before the phone's note was back, and so did any flood from over 64 addresses.
Ninety attaches with 125 kB each left the victim 15 kB of its next download of 125 kB. Past 16 MB the home would also have counted the flood as spent.

A phone whose limit is used up now sends its replicas the list of the senders that it has answered. They pass on only greetings from any other, and leave those out of what they have sent. `spec/guests.pml` came first.
The list needs no acknowledgement and no timer. Its digest is a sum of hashes, which shows when the pages are all there, and which a replica keeps up as it carries the phone's answers. A replica that meets a stranger names its digest, and a phone that meets one unannounced sends its list.

| option | verdict |
|---|---|
| The phone reports what it has refused, and is excused that | A liar would download free from a host that it never answers. |
| After one refusal, a replica itself stops each new sender at 4 kB | It cannot tell a one-way stream that the phone answered at an earlier core. And 4 kB an attach still adds up. |
| A Bloom filter in one datagram | With 2,048 hosts it passes a tenth of a flood. |
| Only the latest 128 senders | A flood would shut out the quiet ones, such as a registrar. |
| **The whole list, in pages** | Chosen |

A first try told only the replica that carried the flood. When that died, its sibling passed 27 packets. The list now goes to all of a shard, ahead of the ticket in a handover, and to a replica that has restarted.

**Bug 1491,** found by reading that fix again. Long after a flood, a phone with 2,000 hosts still sent its list four times in each handover, which on a thin radio would hold up a call. A list of over one page now goes unasked only to leg 0, and only during a flood. Those that replace a replica's own share 32 kbit/s. Without that, `TestALongListOfGuestsDelaysNoHandoverOnceAFloodIsOver` printed "it sends 45281 bytes in a handover".

**Its cost.** Two signals. Only a phone that has used up its limit sends any: up to 10 bytes for each sender. A replica then searches a map for each of its packets. A liar gets 1 kB a second free from each replica, and 4 kB from each phone that helps it.
A phone that has answered over 8,192 senders sends no list, and neither does one of 0.6.0. A node of 0.6.0 counts a list as malformed.

**Runs.** On real processes, a phone asked a host once, and was then sent 16,000 packets from 250 addresses, with a handover among them. Of a download of 1,000 packets it got 32 from 0.6.0, and now all, three times of three and in the control. Bug 121's case was right.
Without the fix the first three tests below printed "it gets 12 packets of a download of 100", "it gets 0 packets" and "it seems to deny 27 packets". The next three printed "it is sent 4200 packets", "it seems to deny 4884645 bytes" and "4 packets pass from the sender on the missing page".

**Tests.** `TestAStrangersAttachesSlowNoneOfItsVictimsData`, `TestAFloodFromAnyAddressesSlowsAndStopsNoAnsweredStream`, `TestNoFloodIsHeldAgainstAPhoneWhoseReplicaDies`, `TestNoFloodIsHeldAgainstAPhoneThatResumes`, `TestGreetingsAreNotHeldAgainstAPhoneAndGiveALiarLittle` and `TestAListCountsOnlyOnceItIsWhole`.
Those of the earlier fixes are `TestStrangersCannotDrainAPhoneHoweverManyTheyAre`, `TestAfterAFloodANewCallerIsGreetedFree` and `TestWhatAnAnsweredSenderHadSentLeavesRoomForOthers`. They play hosts as well: see [bug 401](bug-401-data-network-drains-credit.md).

**Fourth fix.** [A second reader](fourth-review-of-level-5.md) noted that a phone with over 8,192 guests sent no list. Its hosts were bounded, and its table of phones was not. That now holds 4,096, and when it is full keeps the 3,072 guests with the latest traffic either way. So every list fits.

| option | verdict |
|---|---|
| Cut only the list short | The phone would pay for a guest that its replica drops, and the table would still grow with every stranger. |
| Forget in order of first answer | It would shut out a guest that has been sending all along. |
| **Forget strangers, and then the idlest guests** | Chosen. A flood displaces none of the 3,072. |

`TestAPhoneWithAnyNumberOfGuestsListsTheLatest` shows it. The test of a phone that sends no list went with support for 0.6.0: a later phone that sends none is a liar, and is rightly slowed.
