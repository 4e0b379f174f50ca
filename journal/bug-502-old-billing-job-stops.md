# Bug 502: a billing job of the earlier release stopped at `finalise`

**How it showed.** `billing export --every 2s` of cd0bc24 ran through an upgrade. After `finalise` every round failed on the file's key `level` (2 of 2).
The job never exits, so no supervisor starts the new binary, and `baton status` said that all was well. No record was lost: the new binary delivered all 84.

**Cause.** `baton upgrade` and `finalise` see only processes that the federation file lists, and the manual's steps left billing out.

**Fix.** The manual has the step, and `finalise` says it. The old job cannot be changed. Its requests do not name its release, and a job that runs daily would not be seen anyway, so `finalise` does not refuse.

**Test.** `TestTheLastReleaseGoesForwardBackForwardAndIsFinalisedUnderCalls` checks the message.
