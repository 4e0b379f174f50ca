# Bug 105: video crowded out sound for a muted listener

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** Sound and video were both marked, and the listener was muted. A fifth of the sound was lost.

**Cause.** The allowance of voice favours conversations that are answered. Only the video was.

**Fix.** A small conversation with a host that is heard counts as nearly answered. Neither its cost nor any failed try was recorded.

**Test.** `TestSoundKeepsItsPlaceBesideMarkedVideo`.
