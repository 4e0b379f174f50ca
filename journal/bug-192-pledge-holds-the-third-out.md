# Bug 192: a majority runs, and a bar waits for 21 s

**Found by** a model reviewing the guards.

**How it shows.** One of three is cut off for 5 s and voted out. It returns just as another dies. The two that run commit nothing for 21 s.

**Cause.** The survivor has pledged not to go on with the third for 20 s. Its partner forwards on that pledge, and may vouch for the survivor's next life.

**It is open.** No fix was written, since each of these fails on paper:

| way | why not |
|---|---|
| Go on when the third is heard and the partner is not | A partner that is only cut off looks the same. It would forward a barred call for 20 s, and vouch for an emptied survivor that had committed with the third, which loses entries. `spec/run recovery HOLD_ENDS` shows that run. |
| Pledge for 3 s | A restart beside a dead node would then have 3 s, where R5 gives it 20. |
| Take a closed port for a death | Anybody can forge that, and a dead machine sends nothing. |
| Vote a replica out later | The same wait follows a longer cut, and a restart in the meantime stalls the shard for good. |

One wait is both the time that a partner may take to restart and the time that the third is kept out. The two cannot differ while a dead partner looks like one that is cut off.

**Test.** `TestThirdStandsInForADeadPartner` holds the wait to 23 s. `TestTheThirdStandsInWithinFiveSeconds` shows the bug, and is marked as known.
