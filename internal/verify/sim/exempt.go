package sim

import (
	"io"
	"net/netip"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// These are beside farEnd on the data network.
const (
	emergencyCentre = farEnd + 1 + iota
	topUpPage
	voiceServer
)

var destinations = federation.Destinations{Emergency: only(emergencyCentre), Free: only(topUpPage), Voice: only(voiceServer)}

func only(a session.Address) []netip.Prefix { return []netip.Prefix{netip.PrefixFrom(a.Addr(), 32)} }

// exemption is the one exception to the promises on bills and bars, as the manual states it. It shares no code with the product.
func (w *world) exemption(far session.Address, profile session.Profile) session.Exemption {
	switch {
	case !w.layout.destinations:
	case far == emergencyCentre:
		return session.Emergency
	case far == topUpPage && profile.Service.FreeDestinations && !profile.Barred:
		return session.Free
	}
	return session.Charged
}

// exemptionOfTaken goes by the profile that the packet's phone knew.
func (w *world) exemptionOfTaken(p *packet, by *subscriber) session.Exemption {
	if by != nil {
		return w.exemption(p.ip.Source(), by.profiles[by.handset.stamp.Version])
	}
	return w.exemption(p.ip.Destination(), p.from.profiles[p.version])
}

// RunWithDestinations is Run with much of the traffic free, or of an emergency.
func RunWithDestinations(seed uint64, trace io.Writer) Result {
	c := &chaos{world: newWorld(seed, trace)}
	c.anyDestination = true
	return c.result()
}
