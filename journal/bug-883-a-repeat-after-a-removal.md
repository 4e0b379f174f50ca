# Bug 883: a keyed repeat got 503 once its home was removed

**Found by** a model that tested growth and removal from outside.

**Cause.** The heir was given the names of the answered requests, so it could only say that a repeat was in doubt.

**Fix.** At level 5 it is given their answers too, and a survey returns them under the removed home's name, since parts are numbered by home.

**Cost.** The heir keeps up to 128 bytes more for each name, and 2 MiB of large answers, for a key's lifetime.

**Test.** `TestAnHeirKnowsWhatItsForerunnerDid`.
