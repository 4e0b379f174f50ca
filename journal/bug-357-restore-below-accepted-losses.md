# Bug 357: a restore began below the numbers that accepted losses had skipped to

**Found by** a model that read the margins of a restore beside those of a loss.

**How it showed.** A backup, three losses with `--accept-loss`, an attach, and a restore of that backup, with real processes. The subscriber's SQN went from 17,302,432 back to 11,548,800, and its epoch from 108,141 to 72,180.

**Cause.** A restore's margin had an hour of slack, so as to lie above a loss's 30 minutes. But each loss adds those anew. And a loss skips for the time since the last entry of the disk that is left,
which is older than the backup if that replica was down then. So one loss could be enough.

**Fix.** A restore's margins cover 8 losses more. A backup notes whether a replica of a home was down or behind, and its margins then also cover the 30 days that a loss skips at most.

| option | verdict |
|---|---|
| A loss takes no slack that an earlier one has taken | A second loss soon after the first would have no room for a wrong clock. |
| Always add the 30 days | Every SIM would resynchronise after every restore. Margins add up over restores, also over drills, and the 41st would be refused. |
| Cover 48 losses | That is over 23 hours, the largest step that a SIM takes. |
| `--accept-loss` leaves word for `init --keys-from` | It runs on a node's machine, which may be lost with the rest. |

**Cost.** A SIM resynchronises once after a restore if the backup is over 18 hours old, where it was 22, and always if a replica was away at the backup. Restores can add up to 3.4 years of margins, and each now takes 4 hours more of that, or 30 days. A backup asks for the status once.

**What is left.** The lost disks had the only count of the losses, so any margin has a limit. The manual states it: over 8 losses with no new backup, or a loss that goes on from a copy of a disk from before the backup.

**Tests.** `TestARestoreLiesAboveWhatAcceptedLossesHaveSkipped` and `TestABackupSaysWhetherALossCouldGoBackBeforeIt`.
