# Bug 916: smaller departures in SMS and SMPP

**Found by** a model that read the code against the standards.

**How it showed.** An SMS with CR in its spare bits was refused. A silent SMS was shown. `esm_class` was ignored, and a receipt had 0x11 for an underscore.

**Cause.** The library takes only zeros as padding. A letter has only a body. Receipts were coded in the GSM alphabet.

**Fix.** Spare bits are ignored. An SMS that is not meant to be shown is refused, as are forward mode and acknowledgements in `submit_sm`. Receipts are ASCII.

A flash SMS still arrives as an ordinary one, which is better than not at all. A national TON is still ignored: Baton has no country, and clients send that TON with international numbers.

**Cost.** None.

**Tests.** `TestPaddedAndSilentSubmits`, `TestSubmits`, `TestAReceiptIsASCII`.
