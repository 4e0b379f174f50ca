# Bug 976: a barred UE got a text that its edge held

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A UE that an emergency session kept registered was given a text 10 s after its bar.

**Cause.** The home delivers nothing to a barred subscriber, but the edge had its own copy.

**Fix.** The edge looks at the bar too. Its copy also [goes stale](bug-874-expired-text-delivered.md).

**Cost.** None.

**Test.** `TestSMS`.
