package shard

import (
	"baton/internal/protocol/admin"
)

func (s *Shard) swapFile(r admin.SwapFile) admin.SignedFile {
	if s.cfg.SwapFile == nil {
		return admin.SignedFile{}
	}
	return s.cfg.SwapFile(r)
}
