# An honest phone was named a cheat

**Found by** a model testing owners and bills, and one testing the manual's caveats.

**How it showed.** After an unbar that came before a cut-off plane's counts, a phone lost 9.3 MB of 9.7. After 20 s in which its radio lost 60% of 16 Mbit/s, another stayed at 270 kbit/s.

**Cause.** The unbar set the denied bytes to zero when they were far below it: the phone had admitted to 30 MB that no replica had reported yet. And only the home judged denial, from readings 10 s apart, with a penalty that took 32 MB at 256 kbit/s to work off.

**Fix.** An unbar forgives a debt, and keeps a surplus. Each replica judges denial itself from the phone's reports, and slows data while 4 MiB are denied there (`meter/denial.go`). So a bad radio is sent little, stays far below the home's 16 MiB, and is at full speed seconds after it mends.

A lie and a loss look the same, so the other options all gave a liar more. Letting the home's debt decay would feed a prepaid liar for ever. A probation after 10 s would give it 64 MiB for each reading.

**Cost.** A phone that denies everything is slowed after 4 MiB and named after some six minutes, where both came at 16 MiB. A radio that loses most of a flood for that long is still named.

**Test.** `TestAnUnbarKeepsWhatThePhoneHasAdmittedAheadOfItsReplica`, `TestAPhoneWhoseRadioHasMendedIsNotSlowed` and `TestDataIsSlowedWhileMuchOfItIsDenied`.

## What is left, and why it has no fix

`TestAPhoneWhoseRadioLosesMostOfAFloodIsNotNamed` shows it: a radio that loses 80% of 400 kbit/s is slowed and named after nine minutes.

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
