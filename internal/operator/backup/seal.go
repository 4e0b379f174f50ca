package backup

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// A sealed file is one HPKE context (RFC 9180: X25519, HKDF-SHA256, AES-256-GCM) to the homes'
// public key, so whoever makes a backup needs no secret that would open it. The file is
// the encapsulated key, and then messages, each after its length in four bytes. HPKE
// numbers the messages, and the last is empty, so none can be moved or dropped unnoticed.
const (
	sealedExt      = ".sealed"
	encapsulated   = 32
	messageBytes   = 64 << 10
	sealedOverhead = 16
)

var errWrongKeys = errors.New("these are not the keys of the federation that the backup was taken from")

// label ties a file to its backup and its name.
func label(backup, name string) []byte { return []byte("baton backup " + backup + " " + name) }

// sealer seals what it is given. Close ends the file.
type sealer struct {
	out    io.Writer
	sender *hpke.Sender
}

func newSealer(out io.Writer, homePublicKey [32]byte, label []byte) (*sealer, error) {
	public, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(homePublicKey[:])
	if err != nil {
		return nil, err
	}
	key, sender, err := hpke.NewSender(public, hpke.HKDFSHA256(), hpke.AES256GCM(), label)
	if err != nil {
		return nil, err
	}
	_, err = out.Write(key)
	return &sealer{out, sender}, err
}

// Write implements io.Writer.
func (s *sealer) Write(data []byte) (int, error) {
	for message := range slices.Chunk(data, messageBytes) {
		if err := s.seal(message); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *sealer) Close() error { return s.seal(nil) }

func (s *sealer) seal(message []byte) error {
	sealed, err := s.sender.Seal(nil, message)
	if err != nil {
		return err
	}
	_, err = s.out.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(sealed))), sealed...))
	return err
}

// unsealer yields the content of a sealed file.
type unsealer struct {
	in        io.Reader
	recipient *hpke.Recipient
	unread    []byte
	ended     bool
}

func newUnsealer(in io.Reader, homeKey [32]byte, label []byte) (*unsealer, error) {
	private, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(homeKey[:])
	if err != nil {
		return nil, err
	}
	key := make([]byte, encapsulated)
	if _, err := io.ReadFull(in, key); err != nil {
		return nil, err
	}
	recipient, err := hpke.NewRecipient(key, private, hpke.HKDFSHA256(), hpke.AES256GCM(), label)
	return &unsealer{in: in, recipient: recipient}, err
}

// Read implements io.Reader.
func (u *unsealer) Read(into []byte) (int, error) {
	if len(u.unread) == 0 && !u.ended {
		if err := u.next(); err != nil {
			return 0, err
		}
	}
	if u.ended {
		return 0, io.EOF
	}
	n := copy(into, u.unread)
	u.unread = u.unread[n:]
	return n, nil
}

func (u *unsealer) next() (err error) {
	var size uint32
	if err := binary.Read(u.in, binary.BigEndian, &size); err != nil || size > messageBytes+sealedOverhead {
		return errors.New("the file is cut short or damaged")
	}
	sealed := make([]byte, size)
	if _, err := io.ReadFull(u.in, sealed); err != nil {
		return errors.New("the file is cut short")
	}
	u.unread, err = u.recipient.Open(nil, sealed)
	if err != nil {
		return errWrongKeys
	}
	u.ended = len(u.unread) == 0
	return nil
}
