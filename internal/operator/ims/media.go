package ims

import (
	"cmp"
	"math"
	"net/netip"
	"strconv"
	"strings"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/diameter"
)

// Rx's AVPs (TS 29.214 5.3).
const (
	flowDescription   = diameter.TGPP + 507
	flowStatus        = diameter.TGPP + 511
	flowUsage         = diameter.TGPP + 512
	mediaComponent    = diameter.TGPP + 517
	mediaSubComponent = diameter.TGPP + 519
	mediaType         = diameter.TGPP + 520
)

// readMedia returns the first audio stream that an AAR describes, or none if it removes that. described is false if it does neither:
// all else that the IMS may ask for, such as signalling and video, has the session's default flow.
func readMedia(t *federation.Topology, ue session.Address, m *diameter.Message) (_ session.Media, described bool, _ *diameter.Failure) {
	const audio, removed = 0, 4
	for _, component := range m.All(mediaComponent) {
		members, malformed := component.Members()
		kind, badKind := members.NumberOr(mediaType, audio)
		status, badStatus := members.NumberOr(flowStatus, 0)
		switch f := cmp.Or(malformed, badKind, badStatus); {
		case f != nil:
			return session.Media{}, false, f
		case kind != audio:
		case status == removed:
			described = true
		default:
			if media, f := readStream(t, ue, members); f != nil || media.Far != 0 {
				return media, true, f
			}
		}
	}
	return session.Media{}, described, nil
}

// readStream returns no media while only one end's port is known, as after an SDP offer.
func readStream(t *federation.Topology, ue session.Address, component diameter.AVPs) (none session.Media, _ *diameter.Failure) {
	const noInformation = 0
	var far, own netip.AddrPort
	for _, sub := range component.All(mediaSubComponent) {
		members, malformed := sub.Members()
		usage, badUsage := members.NumberOr(flowUsage, noInformation)
		if f := cmp.Or(malformed, badUsage); f != nil {
			return none, f
		}
		for _, rule := range members.All(flowDescription) {
			to, ok := destinationOf(string(rule.Data))
			switch {
			case usage != noInformation: // RTCP, or signalling
			case !ok:
				return none, &diameter.Failure{Code: filterRestrictions, Text: "a Flow-Description must permit UDP to one IPv4 address", Failed: &rule}
			case to.Addr() == ue.Addr():
				own = cmp.Or(own, to)
			default:
				far = cmp.Or(far, to)
			}
		}
	}
	if far.Port() == 0 || own.Port() == 0 {
		return none, nil
	}
	_, network := t.Allocated(ue)
	inside, of := t.Allocated(session.AddressOf(far.Addr()))
	facing, reached := t.NetworkFacing(inside)
	if isPhone := t.AnchorOf(inside) != 0; !reached || facing != network || isPhone && of != session.IMS {
		return none, refuse(filterRestrictions, "that session cannot reach "+far.Addr().String()+": list it in access.ims.hosts")
	}
	return session.Media{Network: network, Far: inside, FarPort: far.Port(), Port: own.Port()}, nil
}

// destinationOf reads an IPFilterRule (RFC 6733 4.3.1, TS 29.214 5.3.8). It returns the zero value if that names no address or port.
func destinationOf(rule string) (none netip.AddrPort, ok bool) {
	head, tail, found := strings.Cut(rule, " to ")
	before, after := strings.Fields(head), strings.Fields(tail)
	if !found || len(before) < 5 || len(after) == 0 || before[0] != "permit" || before[2] != "17" && before[2] != "ip" {
		return none, false
	}
	if after[0] == "any" || len(after) == 1 {
		return none, true
	}
	address, badAddress := netip.ParseAddr(strings.TrimSuffix(after[0], "/32"))
	first, _, _ := strings.Cut(strings.ReplaceAll(after[1], ",", "-"), "-")
	port, badPort := strconv.ParseUint(first, 10, 16)
	return netip.AddrPortFrom(address, uint16(port)), badAddress == nil && badPort == nil && address.Is4() && port < math.MaxUint16
}
