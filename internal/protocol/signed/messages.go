package signed

import "baton/internal/base/wire"

// Format is the first byte of a mesh message that holds one of this package's messages.
const Format = 0x67

var messages = wire.NewUnion(&Index{}, &Fetch{}, &Document{})

// Index lists what a process has.
type Index struct {
	Poll     bool   // the receiver is to answer with its own
	Revision uint64 // of the federation file that the sender goes by
	Digest   string // of that file
	Versions []Version
}

// Fetch asks for a Document.
type Fetch struct{ Version }

// Code implements wire.Coder.
func (m *Index) Code(c *wire.Codec) {
	c.Bool(&m.Poll)
	wire.Int(c, &m.Revision)
	c.String(&m.Digest)
	wire.List(c, &m.Versions, (*Version).Code)
}

// Message encodes an Index, a Fetch or a Document for the mesh.
func Message(m wire.Coder) []byte { return messages.Append([]byte{Format}, m) }

// IsMessage reports whether a mesh message is for ReadMessage.
func IsMessage(msg []byte) bool { return len(msg) > 0 && msg[0] == Format }

// ReadMessage returns nil if the message is malformed.
func ReadMessage(msg []byte) wire.Coder { return messages.Decode(msg[1:]) }
