package access

import (
	"crypto/x509"
	"strconv"
	"time"

	"baton/internal/model/federation"
)

// AuthorityName is the common name of the authority that `baton init` makes for the API's certificates.
const AuthorityName = "Baton API authority"

const certificateNotice = 30 * 24 * time.Hour

// EndsSoon reports whether it is time to replace a certificate.
func EndsSoon(c *x509.Certificate) bool { return time.Until(c.NotAfter) < certificateNotice }

// Superseded reports whether a certificate went with credentials that have since been revoked or renewed. A thief may have its key.
func Superseded(c *x509.Certificate, credential federation.Credential) bool {
	serial, _ := strconv.ParseUint(c.Subject.SerialNumber, 10, 32) // earlier releases wrote none
	return c.Issuer.CommonName == AuthorityName && credential.API && uint32(serial) < credential.Serial
}
