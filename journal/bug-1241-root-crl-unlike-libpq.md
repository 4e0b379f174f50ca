# Bugs 1241 and 1242: `billing load` read `root.crl` otherwise than libpq

**Found by** a model that tested the operator's tools from outside, with psql as its judge. They came with, or were left by, the fix of [bug 422](bug-422-libpq-settings-ignored.md).

| how it showed | cause | fix |
|---|---|---|
| With no `sslmode` and an expired list, the records went in clear text. | The list failed an attempt that verified nothing, and pgx took its next. | The list applies only where a file of roots is verified against, and that has no attempt in clear text. |
| An intermediate authority in `root.crt` that the list revoked was accepted. | Only the certificates that the server sent were checked. | The verified chains are, and each issuer must have a list. |
| A list of version 1 stopped every run. | Go's present parser refuses it. | Its earlier parser, which is deprecated and still kept, takes both. |

**What differs still.** A list's signature is not checked: whoever can write `root.crl` can write `root.crt`.

**Test.** `TestTheDefaultListOfRevokedCertificatesIsObeyed`. It used to demand a refusal under `sslmode=require` with no roots, where libpq and 0.6.0 connect, and where an impostor needs no revoked certificate.
On real processes, each of the finder's cases was right three times of three, and so was its control.

## Bug 1363: that fix let a revoked certificate through

**Found by** a model that tried to break it. With `root.crt` there, a revoked certificate was taken under `sslmode=prefer`, under `PGREQUIRESSL=1`, and where the roots equalled the machine's. libpq verifies in every mode if it has roots, and pgx does not.

**Fix.** Wherever there are roots, a revocation refuses the attempt. In those three cases a list that has expired, or is missing, still does not. Under `prefer` a revoked server is then tried in clear text, as libpq does. The test has a case for `prefer`.
The finder's case was right three times of three, and so was its control.

## Bug 1368: `PGREQUIRESSL=1` verified no server

The same model found that it only removed the attempts in clear text, and kept `prefer`'s, which verifies nothing. With roots it now verifies the chain, as `sslmode=require` does. `TestRequireSSLVerifiesTheServerIfThereAreRoots`.
The finder's case was right three times of three, and so was its control.
