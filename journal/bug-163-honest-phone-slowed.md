# An honest phone was named a cheat

**Found by** a model testing owners and bills, and one testing the manual's caveats.

**How it showed.** After an unbar that came before a cut-off plane's counts, a phone lost 9.3 MB of 9.7. After 20 s in which its radio lost 60% of 16 Mbit/s, another stayed at 270 kbit/s.

**Cause.** The unbar set the denied bytes to zero when they were far below it: the phone had admitted to 30 MB that no replica had reported yet. And only the home judged denial, from readings 10 s apart, with a penalty that took 32 MB at 256 kbit/s to work off.

**Fix.** An unbar forgives a debt, and keeps a surplus. Each replica judges denial itself from the phone's reports, and slows data while 4 MiB are denied there (`meter/denial.go`). So a bad radio is sent little, stays far below the home's 16 MiB, and is at full speed seconds after it mends.

A lie and a loss look the same, so the other options all gave a liar more. Letting the home's debt decay would feed a prepaid liar for ever. A probation after 10 s would give it 64 MiB for each reading.

**Cost.** A phone that denies everything is slowed after 4 MiB and named after some six minutes, where both came at 16 MiB. A radio that loses most of a flood for that long is still named.

**Test.** `TestAnUnbarKeepsWhatThePhoneHasAdmittedAheadOfItsReplica`, `TestAPhoneWhoseRadioHasMendedIsNotSlowed` and `TestDataIsSlowedWhileMuchOfItIsDenied`.

## What was left, and why it seemed to have no fix

A radio that lost 80% of 400 kbit/s was slowed and named after nine minutes.

A liar can drop at random just what that radio loses, use the packets, and send the very same reports. Every node then has the same inputs, so a rule that names the one names the other.
And one that names neither lets a prepaid liar have 256 kbit/s for ever, with its balance untouched. Slowing further does not help: while under four fifths arrive the debt grows at any rate, so only stopping the phone would bound it.
The warning therefore says what was seen, and gives both causes.

## That argument, checked again

It holds only while a replica sends each packet once. A packet that is sent again is worth nothing to a liar, who has it, and is another chance for a bad radio. So repeats do tell the two apart.

A build sent each packet eight times within the 256 kbit/s, once the replica had slowed the phone, and counted it once:

| the radio loses | named after, today | with repeats | what the phone gets, today | with repeats |
|---|---|---|---|---|
| 80% | 9 minutes | 16 minutes | 63 kbit/s | 34 kbit/s |
| 90% | 8 minutes | 11 minutes | 24 kbit/s | 20 kbit/s |

That would just outlast the marked test, and is no fix. The replica eases off as soon as the debt falls, and the home's debt grows in each such spell.
A real one repeats each packet until the phone admits it, and sends no new one meanwhile, like the acknowledged mode of 5G's radio link. The debt is then at most a window.
That needs acknowledgements of single data packets, a buffer for each slowed phone, and a rule for packets that a phone rightly refuses. It was not built.

## The fix

Acknowledgements turned out not to be needed: the count of bytes in each report is enough to steer by. The home's debt grew in three ways, and each has a rule (`meter/repeats.go`, `Meter.settle`).

| the debt grew by | rule |
|---|---|
| What was sent slowly and lost | A slowed flood sends each packet several times, in the slots of those that follow, so the copies are spread in time and need no timer. After each 24 packets the number rises by half if under four fifths were admitted, and halves if 95% were. |
| Spells at full speed, each time that the replica's own debt was worked off | The phone stays slowed while it needs repeats, and for at least 3 s. Without that least time, a radio that lost 50% was let go before it had been judged, and was named after 16 minutes. |
| Those spells on a thin radio, which loses nothing once it is slowed | A phone that passes the limit again soon must first take, slowly, four times what it has just lost. |

Three hours of a 10 Mbit/s flood, at one meter. The home names a phone at 16 MiB:

| the radio loses | debt at the home | the phone gets | full speed after the radio mends |
|---|---|---|---|
| 19% | None | 8.1 Mbit/s | At once |
| 30% | None | 159 kbit/s | 6 s |
| 50% | None | 74 kbit/s | 9 s |
| 80% | 2 MiB | 24 kbit/s | 20 s |
| 95% | 4 MiB | 6 kbit/s | 45 s |

Asking for two bad judgements in a row before each return to repeats leaked 8 MB an hour at 30%. Asking for none made the end of a fade cost over 5 s. So the first bad one is let pass, and no other.

**Cost.** A bad radio gets less: at 80%, 24 kbit/s where it got 63. At 30% it got 1.5 Mbit/s until it was named, and 180 kbit/s from then on. It also takes longer to speed up again.
A liar that admits a little is named later, and is sent as much more slowly. One that admits nothing gets no repeats, and is named as soon as before.

**Not covered.** A radio that loses over 95%, or whose fades outlast a packet's copies, or that loses voice or under ten packets a second for hours, still runs up a debt. No rule can tell that from a lie.

**Tests.** `TestAPhoneWhoseRadioLosesMostOfAFloodIsNotNamed` and `TestAnHourOfABadRadioLeavesLittleDebtAtTheHome`.
