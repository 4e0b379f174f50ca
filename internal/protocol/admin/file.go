package admin

import (
	"encoding/gob"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/signed"
)

func init() {
	gob.Register(GetFile{})
	gob.Register(File{})
	gob.Register(SwapFile{})
	gob.Register(SignedFile{})
	gob.Register(Publish{})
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
	Signed  uint64 // the revision of the latest signed list that it has, which gossip brings to any node that it can answer
}

// Publish commits a revision of the federation file in the log of the first ground shard. It is refused if another file has that revision, or a later one.
type Publish struct{ signed.Document }

func (Publish) answer() (a Done) { return a }

// PeerFile is a gateway's or an edge's word of the federation file that it goes by, revocations included. Each tells a few ground nodes only.
type PeerFile struct {
	Node   session.NodeID `json:"node"`
	Digest string         `json:"digest"`
}
