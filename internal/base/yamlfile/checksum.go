package yamlfile

import (
	"bytes"
	"crypto/sha256"
	"fmt"
)

// A file that only a program writes begins with a checksum of the rest, since most damage to YAML leaves valid YAML.
// The checksum is a comment, so any reader takes the file.
const checksumPrefix = "# sha256 "

// WithChecksum returns the text with its checksum before it.
func WithChecksum(text []byte) []byte {
	return fmt.Appendf(nil, "%s%x\n%s", checksumPrefix, sha256.Sum256(text), text)
}

// Verify fails if a file cannot be read, or has a checksum that it does not match. Earlier releases wrote none.
func Verify(path string) error {
	text, err := ReadFile(path)
	_, rest, _ := bytes.Cut(text, []byte("\n"))
	if bytes.HasPrefix(text, []byte(checksumPrefix)) && !bytes.Equal(text, WithChecksum(rest)) {
		return fmt.Errorf("%s does not match its checksum", path)
	}
	return err
}

// HasChecksum reports whether a file can be read, and Verify would notice damage to it.
func HasChecksum(path string) bool {
	text, _ := ReadFile(path)
	return bytes.HasPrefix(text, []byte(checksumPrefix))
}
