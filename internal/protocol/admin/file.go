package admin

import (
	"encoding/gob"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/signed"
)

func init() {
	gob.Register(SwapFile{})
	gob.Register(SignedFile{})
	gob.Register(Publish{})
}

// SignedFile is what a node and a leader tell each other every second. Gob knows it by this name.
type SignedFile struct {
	Release level.Release
	Tokens  TokensWord
}

// SwapFile is a node's. The answer is the leader's.
type SwapFile SignedFile

func (SwapFile) answer() (a SignedFile) { return a }

// TokensWord is what a node says of the API's tokens.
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
