# Bug 916: smaller departures in SMS and SMPP

**Found by** a model that read the code against the standards.

**How it showed.** An SMS with CR in its spare bits was refused. A silent SMS was shown. `esm_class` was ignored, and a receipt had 0x11 for an underscore.

**Cause.** The library takes only zeros as padding. A letter has only a body. Receipts were coded in the GSM alphabet.

**Fix.** Spare bits are ignored. An SMS that is not meant to be shown is refused, as are forward mode and acknowledgements in `submit_sm`. Receipts are ASCII.

**What is left (open).** A flash SMS arrives as an ordinary one, which is better than not at all: `TestAFlashSMSKeepsItsClass`. Its class would need a new kind of part and of delivery on the radio, and a field in the API. That has not been tried.

A national TON is ignored: `TestANationalNumberIsNotTakenForAnInternationalOne`. Kannel's source gives that TON to every number that has no plus sign, international ones and short codes too. So the same bytes mean either, and refusing them or adding a country's code would break each such client of 0.6.0.

**Cost.** None.

**Tests.** `TestPaddedAndSilentSubmits`, `TestSubmits`, `TestAReceiptIsASCII`.
