# Bug 269: after `--accept-loss` the streams were out of step, and `status` said that all was well

**Found by.** A model that reviewed the fixes to billing and backups.

**How it showed.** One replica of a home was away during some changes, and the other two lost their disks. After `--accept-loss` no phone could attach, usage
stayed at the plane, and a confirmed bar did not reach it. `status` said "All is well."

**Cause.** The plane had taken more of the feed than the home now had, so it passed over new entries as repeats, and its lease was still renewed. It had also
dropped reports that the home now waited for. Only one such case was noticed: a holder that lacks a part of its feed.

**Fix.** Each request for a lease, and each answer, says how far the sender has seen the other come in every lane. A leader that has not come so far logs that,
which a deposed one cannot. The two then have no lease with each other again, so the plane stops as a cut-off one does. A home warns `state_lost`, and says to
take a backup and restore it; its API works meanwhile. A plane is unsound, as one that was founded anew. A loss that no peer had acted on costs nothing more.

**Tried or weighed, and left.**

| option | verdict |
|---|---|
| Renumber the streams, and go on | The streams are the least of it. The home has forgotten sessions that phones still have, so it would give out their addresses, epochs and SQNs again, and record ids too. To mend those takes margins and a new pool, which is a restore. |
| Close the whole home | One plane that lies could then stop a home for good. |
| Notice it in the acknowledgements, with no new field | They come only with new entries, and the first of those is lost if exactly one was missing. |

**Cost.** About 12 bytes more in each request for a lease and each answer. After such a loss the operator must restore, and the usage that waits at the planes is
lost, as at any restore. Positions are compared, and not contents ([bug 295](bug-295-cut-off-peer-hides-a-loss.md)): a peer that is cut off until as many new entries wait for it does not show the loss. Any other
peer that acted on the lost entries does.

**Test.** `TestAShardThatHasLostWhatAPeerActedOnSaysSoAndHasNoLeaseWithIt` in internal/control/shard, and `TestAHomeThatLacksWhatAPlaneActedOnSaysSoAndCanBeRestored`
in test/operator. `TestABarHoldsThoughTheHomeHasLostWhatThePlaneActedOn` there shows with real processes that the anchor then stops a barred call within 5 s.
Calls between two phones on board that plane go on until its lease ends, as at one that is cut off.

**Healing it, a second look.** A home that accepts a loss now skips ahead in its numbers ([bug 304](bug-304-a-loss-that-only-a-gateway-saw.md)), which was half of what a restore gives. The other half is addresses: the home
does not know which ones its lost sessions hold, and a phone keeps one for 30 minutes with no core. To heal, it would have to rebuild its sessions from what the planes say, and so trust them for epochs
and addresses, or else end every session and leave its pools unused for that long. The second is a restore, and the first gives a lying plane more than it has today. So it stays a restore.
