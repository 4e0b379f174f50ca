package radio

import "baton/internal/base/wire"

// A phone pulls the public part of the federation file from any node, in parts. The file bears the authority's signature,
// so the parts need no seal. A node keeps no state for it, and answers with no more bytes than it was sent.

// FilePartBytes is the most Data in one FilePart.
const FilePartBytes = 1200

// askFilePadding covers a FilePart's other fields.
const askFilePadding = 32

// AskFile asks which revision a node has, and for some bytes of it.
type AskFile struct {
	Offset uint32
	Room   []byte // zeros: as many as are wanted
}

// FilePart answers AskFile. A node that has no signed file answers with revision zero.
type FilePart struct {
	Revision     uint64
	Size, Offset uint32 // in the encoded signed.Document
	Data         []byte
}

// Code implements wire.Coder.
func (m *AskFile) Code(c *wire.Codec) {
	var padding [askFilePadding]byte
	wire.Int(c, &m.Offset)
	c.Fixed(padding[:])
	c.Bytes(&m.Room)
}

// Code implements wire.Coder.
func (m *FilePart) Code(c *wire.Codec) {
	wire.Int(c, &m.Revision)
	wire.Int(c, &m.Size)
	wire.Int(c, &m.Offset)
	c.Bytes(&m.Data)
}

// Answer returns the part of a file that m asks for.
func (m *AskFile) Answer(revision uint64, file []byte) *FilePart {
	rest := file[min(int(m.Offset), len(file)):]
	return &FilePart{Revision: revision, Size: uint32(len(file)), Offset: m.Offset, Data: rest[:min(len(rest), len(m.Room), FilePartBytes)]}
}
