// Package signed defines the documents that a federation's authority signs, and the messages by which processes pass them on.
// Since each bears a signature, a stolen node can withhold a document but make none up.
package signed

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"baton/internal/base/wire"
	"baton/internal/base/yamlfile"
)

// Kind says what a Document holds.
type Kind uint8

// The kinds. They are stored, so a new one goes last.
const (
	File        Kind = iota + 1 // the federation file
	PublicFile                  // the part of it that phones may have
	Tokens                      // the hashes of the API's tokens
	Revocations                 // see Revoked
)

// labels precede the text that is signed, so that no document passes for one of another kind.
// File and Tokens have none, as in the previous release; neither parses as the other.
var labels = map[Kind]string{File: "", Tokens: "", PublicFile: "public\x00", Revocations: "revocations\x00"}

// Version identifies a document. Revocations are told apart by Digest, and the other kinds are ordered by Revision.
type Version struct {
	Kind     Kind   `json:"kind"`
	Revision uint64 `json:"revision"`
	Digest   string `json:"digest,omitempty"`
}

// Document is a text with the authority's signature. It is immutable.
type Document struct {
	Version
	Deflated  []byte `json:"deflated"`
	Signature []byte `json:"signature"`
}

// Signer signs a text, as pki.Authority.SignFile does.
type Signer func(text string) ([]byte, error)

// Verifier fails unless the authority gave a text that signature.
type Verifier func(text string, signature []byte) error

// Sign makes a document.
func Sign(sign Signer, kind Kind, revision uint64, text []byte) (Document, error) {
	if len(text) > yamlfile.MaxBytes {
		return Document{}, fmt.Errorf("written out it has %d bytes; the most is %d", len(text), yamlfile.MaxBytes)
	}
	signature, err := sign(labels[kind] + string(text))
	return New(kind, revision, text, signature), err
}

// New makes a document of a text that is signed already.
func New(kind Kind, revision uint64, text, signature []byte) Document {
	var deflated bytes.Buffer
	w, _ := flate.NewWriter(&deflated, flate.DefaultCompression) // the level is valid
	_, _ = w.Write(text)                                         // a Buffer never fails
	_ = w.Close()
	return Document{versionOf(kind, revision, text), deflated.Bytes(), signature}
}

func versionOf(kind Kind, revision uint64, text []byte) Version {
	if kind == Revocations {
		return Version{Kind: kind, Digest: fmt.Sprintf("%.12x", sha256.Sum256(text))}
	}
	return Version{Kind: kind, Revision: revision}
}

// Text returns the document's text, unchecked. It is empty if the document is, or is damaged or too long.
func (d Document) Text() []byte {
	text, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(d.Deflated)), yamlfile.MaxBytes+1))
	if err != nil || len(text) > yamlfile.MaxBytes {
		return nil
	}
	return text
}

// Open returns the text if the authority has signed it. The caller must check that the text states d.Revision.
func (d Document) Open(verify Verifier) ([]byte, error) {
	text := d.Text()
	label, known := labels[d.Kind]
	if !known || d.Version != versionOf(d.Kind, d.Revision, text) {
		return nil, errors.New("the document is not what its header says")
	}
	return text, verify(label+string(text), d.Signature)
}

// Code implements wire.Coder.
func (v *Version) Code(c *wire.Codec) {
	wire.Int(c, &v.Kind)
	wire.Int(c, &v.Revision)
	c.String(&v.Digest)
}

// Code implements wire.Coder. A document that is read shares no memory with the buffer.
func (d *Document) Code(c *wire.Codec) {
	d.Version.Code(c)
	c.Bytes(&d.Deflated)
	c.Bytes(&d.Signature)
	if c.Reading() {
		d.Deflated, d.Signature = bytes.Clone(d.Deflated), bytes.Clone(d.Signature)
	}
}
