# Bug 116: a balance of zero meant no limit

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** A subscriber created with `"balance_bytes": 0` was postpaid. An amount of `4.1GB` was a byte short.

**Cause.** The API could not tell zero from a field left out. Amounts went through floating point.

**Fix.** A field that is given counts, and amounts are exact fractions. A client that sent zero for "none" must leave it out. No failed try was recorded.

**Test.** `TestARequestIsAppliedAsWrittenOrRefused`, `TestAnAmountIsExact`.
