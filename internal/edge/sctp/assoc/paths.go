package assoc

import (
	"crypto/hmac"
	"net/netip"
	"slices"

	"baton/internal/base/mono"
)

// A peer may send from any address that it has listed. All DATA goes to one of them, the primary. Another becomes the primary when
// it answers a HEARTBEAT (clause 5.4), and is sent one only when the peer uses it, or the primary seems to have failed.

const (
	maxPaths = 8
	// A silent peer is sent a HEARTBEAT in each of silentTurns, and is then given up. Turns are counted, and not time,
	// so that a stall of this process is not taken for the peer's silence.
	silentTurns = 10
)

// pathTo returns the index of an address's path, or -1.
func (a *Association) pathTo(address netip.Addr) int {
	return slices.IndexFunc(a.paths, func(way netip.AddrPort) bool { return way.Addr() == address })
}

// heardBy notes a good packet, and returns its path.
func (a *Association) heardBy(way netip.AddrPort) int {
	path := a.pathTo(way.Addr())
	a.paths[path], a.heard = way, true // a NAT may have changed the UDP port
	return path
}

// follow notes that the peer has sent DATA or a SACK by a path.
func (a *Association) follow(path int) {
	if path != a.primary {
		a.probes |= 1 << path
	}
}

func (a *Association) probeOthers() {
	for path := range a.paths {
		a.follow(path)
	}
}

func (a *Association) watch(now mono.Time) {
	if now < a.watchAt {
		return
	}
	a.watchAt = now.Add(a.endpoint.heartbeatEvery)
	switch {
	case a.heard && !a.isLeaving():
		a.heard, a.silent = false, 0
	case a.silent >= silentTurns-1:
		a.abort(ErrSilent)
	default:
		a.silent++
		a.probes |= 1 << a.primary
		if a.silent > 1 {
			a.probeOthers()
		}
	}
}

// nonce is known only to whoever receives at a path's address.
func (a *Association) nonce(path int) []byte {
	const nonceBytes = 16
	return a.endpoint.mac(forPath, netip.AddrPortFrom(a.paths[path].Addr(), a.peer.Port()), be.AppendUint32(nil, a.own.tag))[:nonceBytes]
}

func (a *Association) sendProbes(send Send) {
	for path, way := range a.paths {
		if a.probes&(1<<path) != 0 {
			send(way, a.header().packet(chunk{kind: chunkHeartbeat, value: parameter(parameterHeartbeat, a.nonce(path))}))
		}
	}
	a.probes = 0
}

func (a *Association) takeHeartbeatAck(value []byte) {
	nonce := findParameter(value, parameterHeartbeat)
	for path := range a.paths {
		if path != a.primary && hmac.Equal(nonce, a.nonce(path)) {
			a.primary = path
			a.out.congestion.reset()
			a.repeatUnacknowledged()
		}
	}
}

// repeatUnacknowledged has the next Flush say again whatever may not have reached the peer.
func (a *Association) repeatUnacknowledged() {
	a.in.sackDue = true
	a.out.loseAll()
}
