package shard

// WantsPurge implements replica.Purger. Erased keys must leave the disk, and so must an earlier level's entries, which a later release need not replay.
func (r replicated) WantsPurge() bool {
	m := r.machine
	erased, raised := m.home != nil && m.home.Erased(), m.raised
	m.raised = false
	return erased || raised
}
