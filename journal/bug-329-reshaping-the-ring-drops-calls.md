# Bug 329: retiring or adding a plane dropped calls under the ring, with no fault

**Found by** a model that tested the operator's tools.

**How it showed.** While a plane was being retired, calls whose satellites set into it were dead for 83 s and 18 s. When one was added, calls whose cells fell to it were silent
until its nodes ran: 1 to 2 s with `apply`, and 10 s with `add-plane`. The other calls lost their core with no overlap.

**Cause.** A retiring plane refused phones at once, and left the sky only when it was empty. A new plane entered the sky with the revision that enrolled it. And a phone
took a new sky in an instant, so it no longer heard the plane that served it.

**Fix.** A plane with `retire: true` is out of the ring from that revision on (`File.Flying`, which phones, coverage plans and the console all go by). For 10 minutes after
the ring has gained or lost a plane, a phone goes on hearing the planes that it has heard, as setting ones. So it leaves by a handover, and only when its target is ready.
The finder's three cases then had no call silent for over 0.21 s, on three busy processors, and the retirement took 7 s.

**Weighed, and left.** A plane could be enrolled in one revision and put in the sky in a second. After `add-plane` and `up` somebody would have to write that second one, and the other calls would still have no overlap.

**Cost.** The ring is spaced anew when a retirement begins, so the plane's cells are served by the others from then on. For 10 minutes a phone hears planes that its sky no longer gives it, which only an emulated radio can do. Phones hand over that would have resumed.
No message or stored format changed. Only the silences above were measured.

**What is left.** A new plane that is not running after 10 minutes leaves its cells dark, as any plane that is down does. A phone must have the new file.
A plain `baton drain` leaves the plane in the sky, and so refuses a phone that comes to it and hears no other core.

**Test.** `TestAPhoneKeepsItsPlaneWhileTheRingIsSpacedAnewAndPassesIntoNoneThatRetires`.
