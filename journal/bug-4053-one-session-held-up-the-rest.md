# One session's release held up texts and the voice flow for 80 s (4053)

**Found by** a model tester of standard UEs. A gNB refused a session, and the UE answered the release command with 5GSM STATUS #43.

**Cause.** The edge ignored that cause, and repeated its command five times. A UE has one procedure at a time, and SMS and the voice flow both waited for it.

**Fix.** Cause 43 ends the release. If it answers a modification or an accept, the session ends too. SMS no longer waits for a session's procedure, and a release gives way to a call that needs its flow.

**Cost.** A release that gives way is not repeated. A UE that has missed it finds out when it next lists its sessions. A modification that a UE never answers still holds up other modifications.

**Test.** `TestOneSessionsProcedureHoldsUpNothingElse`. Its outside case was right three times in a row.
