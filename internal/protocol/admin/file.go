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
	Tokens  TokensWord    `json:"-"`
}

// SwapFile tells a shard's leader of the latest signed file that a node has. The answer is the leader's.
type SwapFile SignedFile

func (SwapFile) answer() (a SignedFile) { return a }

// TokensWord is what a node says of the API's tokens whenever it swaps files. Nodes of level 3 say nothing, and pass over it.
type TokensWord struct {
	InForce uint64 // the revision that it goes by
	Doubts  bool   // its disk was empty, so it may go by a list from before a revocation
	Signed  SignedTokens
}

// SignedTokens is a list of tokens with the authority's signature. Only the revision is sent to a node that needs no more.
type SignedTokens struct {
	Revision  uint64 `json:"revision"`
	YAML      []byte `json:"yaml"`
	Signature []byte `json:"signature"`
}
