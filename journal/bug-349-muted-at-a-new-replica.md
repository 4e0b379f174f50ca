# Bug 349: a muted call lost its first claim at a new replica

**Found by** a model that read the code behind the allowance of voice.

**How it showed.** On a plan that caps data, a phone was muted while strangers sent it marked packets. After a handover its call lost frames to theirs.

**Cause.** A replica learns which conversations a phone answers from the voice that it carries up. One that the phone came to while muted had carried none.

**Fix.** A phone that takes voice and has sent none for 250 ms names its last conversation to both legs, four times a second (`radio.Muted`). That covers a handover, a change of leg and a restart alike, and a lost signal is made up by the next.

**Not chosen:** naming it in ACTIVATE, which a replica that becomes a leg in mid-call is not sent.

**Cost.** A new signal, and eight small records a second from a muted phone on such a plan.

**Test.** `TestStrangersTakeNoVoiceFromAMutedCallAtItsNextCore`.
