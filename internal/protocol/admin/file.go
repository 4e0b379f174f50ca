package admin

import (
	"encoding/gob"

	"baton/internal/model/level"
)

func init() {
	gob.Register(GetFile{})
	gob.Register(File{})
	gob.Register(SwapFile{})
	gob.Register(SignedFile{})
}

// GetFile asks a shard for the federation file that its leader goes by, if that has a later revision.
type GetFile struct{ After uint64 }

// File answers GetFile. It is empty if the leader has no later revision.
type File struct{ YAML []byte }

func (GetFile) answer() (a File) { return a }

// SignedFile is a revision of the federation file, with the authority's signature. Only the number is sent to a node that needs no more.
type SignedFile struct {
	Revision  uint64 `json:"revision"`
	YAML      []byte `json:"yaml"`
	Signature []byte `json:"signature"`
	// Digest is of the file, in an answer from a node that goes by it with no edit.
	Digest string `json:"-"`
	// Release is that of the node which sends a SwapFile.
	Release level.Release `json:"-"`
}

// SwapFile tells a shard's leader of the latest signed file that a node has. The answer is the leader's.
type SwapFile SignedFile

func (SwapFile) answer() (a SignedFile) { return a }
