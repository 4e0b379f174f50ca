package admin

import "encoding/gob"

func init() { gob.Register(KeepRevision{}) }

// KeepRevision is what a ground node of level 5 asks of the first shard's replicas once it has committed a revision, during an upgrade too.
// Any answer but a refusal satisfies it, so a replica need only be able to read it.
type KeepRevision struct{ Revision uint64 }
