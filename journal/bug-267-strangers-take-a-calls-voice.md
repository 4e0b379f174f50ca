# Bug 267: strangers took an answered call's voice

**Found by** a model that reviewed the fixes to credit. The fix of [bug 235](bug-235-voice-from-many-senders.md) caused it.

**How it showed.** A phone whose plan has no data was in a call. Two phones that it never answered each sent it 240 kbit/s of marked packets, and the call lost half of its downlink.

**Cause.** The replica summed all voice downlink in one bucket, first come, first served. Only an origin put answered conversations first, and it sees no other origin.

**Fix.** The replica uses the origin's own `flow.Classifier`, with four times its depths, and feeds it the phone's uplink. The second replica stands back for each conversation by itself, so an answered call keeps both legs.

**Cost.** On a plan that caps data or has none, each voice packet is unpacked once or twice more, and a session takes 80 bytes more. A sender that is neither answered nor under 128 kbit/s has a burst of 1 s, where it had 4.

**Test.** `TestStrangersTakeNoVoiceFromAnAnsweredCall`, which also kills the call's first replica.
