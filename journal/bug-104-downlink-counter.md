# Bug 104: a still phone's downlink stopped after 2^32 packets

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** In a build whose counter began near its end, the downlink stopped. A real phone gets there in five days at 100 Mbit/s.

**Cause.** Only the uplink's counter asked for a new key.

**Fix.** The replica renews the key before either end has sealed 2^27 records. A renewal costs a call about five frames, and waits for the home. See [worn-keys.md](worn-keys.md) for the other option.

**Test.** `TestAKeyIsRenewedBeforeEitherEndHasSealedTooMuchUnderIt`.
