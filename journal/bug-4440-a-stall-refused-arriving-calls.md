# 4440: a target's stall dropped the calls that were arriving

**Found by** the model that leads the work, in two pods of `standard-pilot` on separate machines, while it traced why pods that keep their own time drop calls (204).

**How it showed.** A pod lost 11% of its time, and 25 calls dropped. Each had been handed over in the usual 100 ms, was answered by its new core, and was then silent both ways for 1.2 to 2.1 s. All had left within 200 ms, just after their target edge had stalled five times for 20 to 30 ms. The report said that nothing was recorded on their way, or blamed a dead node.

**Wrong guesses.** The target's core had just deferred reservations, since a link had a queue. But only native phones wait for those. Its followers were dropping frames for want of a lease, but that ended a second before the silences did.

**Cause.** After 300 ms in which it sheds packets beside older calls, an edge sets a ceiling a fifth above its calls (3382). A call that was handed over beyond it moved without its voice, and tried again after 1.5 to 2.5 s. That is the silences' length. At the peak every edge has older calls, since planes swap footprints, and 300 ms of shedding needs only a few stalls. This is by the code and the times: edges recorded no refusals.

**Fix.** A ceiling is no proof, so it now only fails the preparation. The source keeps the call, and the gNB asks again. Nodes treat a limit that is not proved in the same way. In the window's last 2 s, with no window, or under a proved budget, the UE still moves without its call. An edge's flight recorder now has the packets that it sheds and the calls that it refuses, so reports name them.

**Cost.** Each try spends one of the UE's spare grants, and a call stays longer with a source that is setting. No format changed.

**Test.** `TestShedding`, "a target that has stalled leaves a call with its source, until that is about to set". It fails without the fix.
