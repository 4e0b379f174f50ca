# Bug 106: one phone's flood cost another's call its downlink

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** A gateway was short of processor time while a phone was flooded, and a call lost up to 60% of its downlink.

**Cause.** The flood filled the interface's queues, where the gateway's shedding cannot see.

**Fix.** A small BPF program gives voice queues of its own. A gateway now needs `CAP_BPF`. See [tun-queues.md](tun-queues.md) for why dropping early does not help.

**Test.** `TestAGatewayThatIsBehindKeepsVoiceAndOrder`.
