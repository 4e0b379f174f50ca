# Bug 1462: an upgrade changed a profile without a new version

**Found by** CI, in seed 78 of `TestUpgradeSeeds` from level 3, once changed messages had dealt the seeds anew. The fix of bug 996 caused it, so no release has it.

**How it showed.** A subscriber had two profiles of one version, which differed in `Held`.

**Cause.** That flag is set only from level 5. A hold that was pending when the log reached that level changed the profile, and nothing raised its version.

**Fix.** The conversion gives each such subscriber a new profile.

**Cost.** One profile for each hold that is pending at `finalise`.

**Test.** `TestAProfileThatSaysHeldFromLevel5HasANewVersion`, which fails without the fix. So does the seed.
