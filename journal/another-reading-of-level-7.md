# Another reading of level 7

A model second reader, which wrote none of them, judged these changes since 804c3ead. It read d957b55b.

| item | verdict |
|---|---|
| a361579b, 7a1795dc, 1ef60aaa, cef58108, 8e512537 | No wider. |
| 3debd3be; the rig's `retire` (5847b249) | Stricter. |
| 71df300e | **Wider.** The reason holds, but `TestALimitThatIsSetDuringADownloadLeavesOnlyItsTrialUnbilled` no longer checks the uplink's bill. |
| 4ce4b049 | **Slightly wider.** No test has a target's takeover during an emergency's recall. When played, the UE was reached. |
| `TestAPairKeepsWhatOneMemberKeeps` | **Wider.** It excuses a second class, uncounted: the death of a mirror that has only claimed. Without that, schedule 988 of 1,000 fails, untraced. The counted excuse outlasts its burst, which hid nothing. |
| d4e1db9b | **Wider than the limits say.** They omit that a pair with a slow mirror is unprotected above 50 moves a second, even for UEs that stay. |
| 1d4901df | **The argument fails.** The limit that it cites needs every disk lost and 15 minutes. This small risk needs neither. |
| An emergency's recall (e49dba05) | A fair trade. **The limits' 500 ms omits** that a takeover loses the recall, and the 3 s to reconnect. |
| 2,048 flows (e7bb7560) | No wider. Only the procedures page states it. |
| `idleSince`; the `Answerer` record | Both suit 0.8.0. |
| Holds after a new balance; an address's 35 minutes | No wider. |
| Tests deleted by 594c27b3 | They played level 5, and 1e958ed6 restored one. **But** `TestNoDrainIsTheLastBelowLevel6` was the API's only test of passing `Last` on. |
| Test deleted by df135e14 | No wider: its code went too. |
| Rebooted witnesses; a cancel read first; texts after a cut; a slow clock | The arguments hold. A new leader's false `expired` is fixable, and the texts page omits it. |
| Old IDs; a member that goes deaf; a captured edge | They hold, as open choices. |
| 80 ms of a cut stay billed | **Only a choice.** A successor could leave them unbilled, yet no known issue lists it. |
| A UE that leaves unannounced | **The argument fails** as an impossibility. The UE is connected, so an edge could probe it when downlink goes unanswered. |
| `takeover.pml`, `calendar.pml` | No wider. |

## What the models leave out

The models' README lists none of these gaps.

**`handbacks.pml`** never loses or repeats a packet between gNB and source. With that loss, `only_delivered` fails. With the rig's `repeats` set at the source gNB, a UE heard four buffered packets eight times, at levels 6 and 7, and paid for four. That breaks "No packet is delivered twice".

**`rescuers.pml`** gives a reading only the phone's figure. The code states the greater of that and the home's. With that, Spin breaks `never_overspent`. The journal had reasoned this, but no known issue lists it.

**`sounder.pml`** begins paired, and lets a member with no carrier pair again. Without those, `sounder_serves` fails: a lone member that loses its carrier keeps the edge. The faults also never change. By the code, a member that is robbed for a third time within an hour serves for 64 s.

**`beginnings.pml`** takes a member that witnesses cannot hear for stalled. By reading, one that is cut off from core and partner for 15 s, but keeps its gNBs, loses its records to an empty partner. `outlasts_stall` also exempts a moved member, and fails without that.

## Limits that became wider

- A pair waits 15 s, not 10, and so does a member with no records.
- An uplink's drop at a change of gateway node must last a round trip longer to be listed.
- The lost Echo Request's row adds answers, the edge's socket and takeovers between machines.
- The overflow's row adds restarts.
- The takeover's row adds any member on another machine.
- New: 5.5 s for a later limit on Echo.
- New: a lost source edge, or a late forward.

`docs/promises.md` is unchanged, so its 33 packets or 45 ms for a takeover now understate the limits.

## What was done

The API's test of `Last` is back. The pair's two classes and the cut-off member are bug 4263, the UE that leaves unannounced 4264, the unpaired mirror and the lone member 4265, the 80 ms 3144, the repeated packet 4113, and the overdraft in the model 4020. All are open. The uplink's check is back.
