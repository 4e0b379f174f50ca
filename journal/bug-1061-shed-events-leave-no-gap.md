# Bug 1061: histories shed events with no gap named

**Found by** a model that read the histories' code. Only Go tests have shown it.

**How it showed.** Four limits dropped sightings silently: 32,768 that wait at a core for one home, 32,768 in a second at a gateway, 60 of one subscriber in a minute, and 131,072 subscribers in a minute.

**Cause.** A gap meant only that no replica was recording. These events are lost while all are.

**Fix.** A new event, `Shed`, says of which time events were left out, and whose. A full queue ends with one, which grows. A reader gives it as a gap. Breaking the replica's own span would have been simpler, but one noisy phone could then put a gap in everybody's history, and a core that was cut off sheds events of the past.

**Cost.** 0.6.0 cannot read the event, so it is written from level 5 on. A phone with no service still keeps only its last eight reports, and does not say that it had more.

**Tests.** `TestAFullQueueOfSightingsSaysWhatTimeItLacks`, `TestASubscriberWithTooManySightingsGetsAGap`, `TestEveryReaderGetsWordOfShedEvents`, `TestTheTimeOfShedEventsIsAGap`.
