# Bug 422: `billing load` ignored a demand for encryption

**How it showed.** With `PGREQUIRESSL=1` or `PGGSSENCMODE=require` it connected in clear. A URL with `keepalives`, which psql takes, was refused by the server.

**Cause.** pgx knows only some of libpq's settings. It ignores the others' environment variables, and sends their keys to the server as parameters.

**The same elsewhere.** It also ignored a list of revoked certificates, a least TLS version, `PGREQUIREPEER` and `PGHOSTADDR`.

**Fix.** One table has those settings. Each is obeyed, or refused by its name before anything connects. Where `PGREQUIRESSL=1` meets `sslmode=disable`, libpq goes by the second; `load` refuses, since one of the two is a mistake.
The file `~/.postgresql/root.crl`, which libpq reads with no setting, is obeyed: a certificate that it lists is refused, and so is one whose issuer's list has expired. `TestTheDefaultListOfRevokedCertificatesIsObeyed` shows that.

**Tests.** `TestLibpqsSettingsAreObeyedOrRefusedByName` and `TestNothingIsSentInClearIfTLSIsRequired`.
