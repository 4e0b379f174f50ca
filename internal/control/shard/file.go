package shard

import (
	"baton/internal/base/yamlfile"
	"baton/internal/protocol/admin"
)

// laterFile answers an admin.GetFile.
func (s *Shard) laterFile(r admin.GetFile) any {
	if s.cfg.Topology.Revision <= r.After {
		return admin.File{}
	}
	text, err := yamlfile.Encode(s.cfg.Topology.File)
	if err != nil {
		return admin.Refusal{Reason: err.Error()}
	}
	return admin.File{YAML: text}
}

func (s *Shard) swapFile(r admin.SwapFile) admin.SignedFile {
	if s.cfg.SwapFile == nil {
		return admin.SignedFile{}
	}
	return s.cfg.SwapFile(r)
}
