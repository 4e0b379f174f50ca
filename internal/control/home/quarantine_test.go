package home

import (
	"testing"

	"baton/internal/protocol/admin"
)

// Bug 4195.
func TestADeletedSubscribersAddressIsNotReusedWhenItsIMSIIs(t *testing.T) {
	for _, fixes := range []bool{false, true} {
		s := newShop()
		held := func() int {
			for _, h := range s.Feeds.holders {
				s.Feeds.streams.To(feedKey(h.shard)).Trim(s.Feeds.end(h.shard))
				s.Addresses.FeedTrimmed(h.shard)
			}
			st := admin.NodeStatus{Counters: map[string]uint64{}}
			s.Describe(&st)
			return st.AddressesHeld
		}
		deleted := s.attach(0, firstPlane)
		s.change(admin.Change{Action: admin.Delete})
		s.Provisioning.Put(&admin.Subscriber{IMSI: payer(0)})
		if fixes {
			s.change(admin.Change{Action: admin.FixAddress})
		}
		if next := s.attach(0, firstPlane); next.Address == deleted.Address {
			t.Errorf("fixed: %v. The next holder has its address", fixes)
		}
		s.restart(t)
		for minute := range parkedMinutes + 1 {
			if held() != 2 {
				t.Fatalf("fixed: %v. It is free after %d minutes", fixes, minute)
			}
			s.Minute()
		}
		if held() != 1 {
			t.Errorf("fixed: %v. It is never freed", fixes)
		}
	}
}
