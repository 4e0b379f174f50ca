package federation

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/model/level"
)

// hiddenHost stands for every gateway node's address. It is on loopback, so no phone makes a route to it.
var hiddenHost = netip.AddrFrom4([4]byte{127, 255, 255, 254})

// Public returns the part of the file that a phone goes by, which any node gives to whoever asks by radio.
// It has the serving nodes' radio addresses, the pools, the routes and the sky. It does not say where APIs, sites, gateways,
// edges and gNBs are, or whose credentials have ended. A key that is not cleared here is public.
func (f *File) Public() File {
	public := f.Clone()
	public.Access, public.Restore, public.FormerPools, public.TopUpsKnownFrom, public.Credentials = Access{}, Restore{}, nil, time.Time{}, nil
	public.Level, public.Partners, public.FormerIMSRanges = min(f.Level, level.OfPhones), nil, nil
	public.Layout = f.Layout.forPhones()
	var hidden uint16 // gateway nodes, each of which needs an address of its own
	for i, c := range public.Cores {
		public.Cores[i].Capacity.TransitCalls = 0
		if c.Kind == Edge {
			public.Cores[i] = Core{ID: c.ID, Name: c.Name, Kind: Retired}
		}
		for _, shard := range c.Shards {
			for r, n := range shard.Nodes {
				shard.Nodes[r] = Node{Address: n.Address, Host: n.Host}
				if c.Kind == Gateway {
					hidden++
					shard.Nodes[r] = Node{Address: netip.AddrPortFrom(hiddenHost, hidden), Retire: n.Retire}
				}
			}
		}
	}
	return public
}

// forPhones returns the layout as a file of level.OfPhones may have it, which allocates no address. It is nil if l is.
func (l *Layout) forPhones() *Layout {
	if l == nil {
		return nil
	}
	public := *l
	public.Rehomings, public.InheritedLoans = slices.Clone(l.Rehomings), false
	public.RemovedHomes, public.RemovedLedgers = nil, nil
	for i := range public.Rehomings {
		public.Rehomings[i].Unused = 0
	}
	return &public
}
