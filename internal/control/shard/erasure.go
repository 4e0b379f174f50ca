package shard

// Erased implements replica.Eraser.
func (r replicated) Erased() bool { return r.machine.home != nil && r.machine.home.Erased() }
