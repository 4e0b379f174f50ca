# Bug 418: no call could be made on a plan of voice alone

**How it showed.** On the help's own example, `baton plan set voice-only --data=false`, a SIP INVITE timed out.

**Cause.** Voice is UDP marked DSCP 46. SIP is not marked so, and was dropped as data.

**Fix.** A plan with voice and no data carries ports 5060, 5061 and 53 as data, at 32 kbit/s. An INVITE often has two fragments, which [bug 398](bug-398-slow-plan-drops-fragments.md)'s policer keeps together.

| option | verdict |
|---|---|
| Change the example to a low rate | Everybody who sets `--data=false` would still have a plan that is of no use. |
| Go by the marks CS3 or AF31 | Most clients set none. |
| Go by the server's address | Tighter, but a plan has no addresses yet. |

**Cost.** A subscriber can send other things through those ports, at an eighth of what marking them as voice already allows. They are billed.

**Test.** `TestAPlanOfVoiceAloneCarriesCallSignallingAndNoOtherData`.
