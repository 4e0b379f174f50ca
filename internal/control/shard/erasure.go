package shard

import (
	"baton/internal/base/wire"
	"baton/internal/protocol/admin"
)

// WantsPurge implements replica.Purger. Erased keys must leave the disk, and so must an earlier level's entries, which a later release need not replay.
func (r replicated) WantsPurge() bool {
	m := r.machine
	erased, raised := m.home != nil && m.home.Erased(), m.raised
	m.raised = false
	return erased || raised
}

// noteKeysNotKept follows a logged request. Its entry may have keys that the home has not taken, or has erased since the first copy.
func (m *machine) noteKeysNotKept(change wire.Coder) {
	var offered []admin.Subscriber
	switch r := change.(type) {
	case *admin.PutSubscribers:
		offered = r.Subscribers
	case *admin.Part:
		offered = r.Put.Subscribers
	case *admin.Load:
		for i := range r.Subscribers {
			m.home.Offered(&r.Subscribers[i].Subscriber)
		}
	}
	for i := range offered {
		m.home.Offered(&offered[i])
	}
}
