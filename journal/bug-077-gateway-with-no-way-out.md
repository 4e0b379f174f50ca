# Bug 77: a gateway with no way out billed its phones and kept them

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** One of two gateway nodes had its interface down. Its phones got nothing through, were billed and were not moved, and `status` said that all was well.

**Cause.** A packet was counted before it was written, and a gateway had no notion of being ready.

**Fix.** It counts after the write. With no interface or no route it is not ready, and serves `/readyz` and `/metrics`, for which it now listens on TCP. See [gateway-confirmations.md](gateway-confirmations.md) for the tries that failed. The first rule for routes had [bug 236](bug-236-ready-on-a-dead-link.md).

**Test.** `TestPhonesLeaveAGatewayNodeThatHasNoWayOut`, `TestAGatewayBillsOnlyWhatItsInterfaceTakes`.
