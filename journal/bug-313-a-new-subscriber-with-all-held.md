# Bug 313: a subscriber that was created anew had all its balance held

**Found by** a model that read the holds, and shown in the simulation.

**How it showed.** A prepaid subscriber is deleted while its plane is cut off, and created again. Its phone attaches elsewhere, and can use nothing until that plane is back.

**Cause.** The home took the old session from the plane when its lease ended, after the new balance was set. It then waited for the plane's counts, as for any owner that may have heard of a balance. But a deleted subscriber's session is fed no profile.

**Fix.** The account of a balance that is set on such a session begins above all its epochs, and the home waits for no core whose epoch lies below that.

**Cost.** None.

**Test.** `TestASubscriberThatIsCreatedAnewBesideACutOffPlaneHasAllItsBalance`.

**A lead that was no bug.** What is open at a receiver that moves to another home comes back, since a move deletes it at the first: `TestWhatIsOpenAtAReceiverThatMovesToAnotherHomeComesBack`.
