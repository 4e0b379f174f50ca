# Bug 1204: restarts at a cut-off core lost the drops that it had acknowledged

**Found by** a model that checked a record of the core from outside.

**How it showed.** Two phones were in a call on a plane that was cut off, and the radio faded for 1.5 s. The plane's nodes were restarted in turn, and the cut ended. Neither history had the drop, or named a gap.

**Cause.** A replica acknowledged the phone's report, and kept it only in memory until the home was heard again.

**Fix.** While its home is out of reach, a replica keeps the report but does not acknowledge it. So the phone keeps it too, and repeats it. The replica passes each on once.

| not chosen | why |
|---|---|
| Leave it with the phone alone | A phone keeps only 8, and may be switched off. |
| Name each outage as a gap | That loses the drop all the same. |
| Log the reports | Histories are kept out of the log, so that a storm of drops cannot hold up handovers. |

**Cost.** At a cut-off core, a phone repeats up to 8 reports, in the end every 16 s.

**Left then.** The drop's cause was given as `core_down`, since the home did not hear that core. A report was still lost if both its phone and its replica restarted in one cut. From level 6 the core [logs its drops](histories-say-what-was-witnessed.md), which fixes both.

**Test.** `TestAFadeAtACutOffCoreIsBlamedOnTheRadioWhoeverRestarts`.
