package mesh

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/flynn/noise"

	"baton/internal/base/gcm"
	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/pki"
)

// The handshake is Noise IX: a hello and a welcome, each with the sender's
// static key and the certificate that names it. A hello can be replayed, so the
// responder changes nothing until the initiator has used the new keys.
const (
	handshakeBurst      = 256
	handshakesPerSecond = 500
	handshakesPerFlush  = 4

	// A hello is repeated at an eighth of its age, within these bounds.
	minHelloRepeat = 60 * time.Millisecond
	maxHelloRepeat = maxLostProbe
	// answerEvery spaces the answers to copies of one hello, which a search delivers by many paths.
	answerEvery = 20 * time.Millisecond
	// firstContact is how long a new peer may take to answer before a detour is sought.
	firstContact = 120 * time.Millisecond
	// firstRoundTrip caps the guess from a handshake, which may have been repeated.
	firstRoundTrip = 300 * time.Millisecond
	// formerLives is how often a second process in a peer's name may start, before the first one's return goes unnoticed.
	formerLives = 64
)

// flagPlace, beside flagReady, says that an introduction has a place.
const flagPlace = 1 << 7

// Asymmetric is the public-key cryptography of a handshake.
type Asymmetric interface {
	noise.DHFunc
	Verify(certificate []byte) (pki.Identity, error)
}

type x25519 struct {
	noise.DHFunc
	*pki.Credentials
}

// hello is a handshake that this node has started.
type hello struct {
	id             keysID
	state          *noise.HandshakeState
	datagram       []byte
	madeAt, sentAt mono.Time
	repliedAt      mono.Time // to a datagram under unknown keys that came through relays
}

func (m *Mesh) newHandshake(initiator, responder session.NodeID, id keysID) (*noise.HandshakeState, error) {
	prologue := binary.BigEndian.AppendUint64([]byte{version}, uint64(initiator)<<32|uint64(responder))
	layout := m.chart.topology.Fingerprint() // nodes that disagree about pools must not work together
	prologue = append(prologue, layout[:]...)
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:   noise.NewCipherSuite(m.asymmetric, noise.CipherAESGCM, noise.HashSHA256),
		Random:        m.entropy,
		Pattern:       noise.HandshakeIX,
		Initiator:     initiator == m.self,
		Prologue:      binary.BigEndian.AppendUint64(prologue, uint64(id)),
		StaticKeypair: noise.DHKey{Private: m.credentials.MeshKey.Bytes(), Public: m.credentials.MeshKey.PublicKey().Bytes()},
	})
}

// introduction is the payload of both handshake messages: life:8 flags:1 [the receiver's place] certificate.
func (m *Mesh) introduction(now mono.Time, p *peer) []byte {
	var flags byte
	if m.claimsReady(now) {
		flags = flagReady
	}
	place := m.chart.topology.Place(p.id)
	if place != nil {
		flags |= flagPlace
	}
	return slices.Concat(binary.BigEndian.AppendUint64(nil, p.life), []byte{flags}, place, m.credentials.Certificate.Raw)
}

// checkIntroduction reports whether the other end of the handshake is that node, with a certificate that is still good,
// and whether this process is the one that it takes for this node.
func (m *Mesh) checkIntroduction(payload []byte, state *noise.HandshakeState, node session.NodeID) (serial uint32, ok bool) {
	if len(payload) < 9 {
		return 0, false
	}
	certificate := payload[9:]
	if payload[8]&flagPlace != 0 {
		if len(certificate) < federation.PlaceBytes || m.chart.topology.LeftBehind(m.self, certificate[:federation.PlaceBytes]) {
			return 0, false
		}
		certificate = certificate[federation.PlaceBytes:]
	}
	id, err := m.asymmetric.Verify(certificate)
	return id.Serial, err == nil && id.Node == node && m.chart.topology.Admits(node, id.Serial) && slices.Equal(id.MeshKey[:], state.PeerStatic())
}

func newKeys(id keysID, serial uint32, introduction []byte, madeAt mono.Time, send, open *noise.CipherState) *keys {
	return &keys{id: id, serial: serial, life: binary.BigEndian.Uint64(introduction), madeAt: madeAt, send: gcm.New(send.UnsafeKey()), open: gcm.New(open.UnsafeKey())}
}

// startHello reports whether a handshake is under way.
func (m *Mesh) startHello(now mono.Time, p *peer) bool {
	if p.hello != nil {
		return true
	}
	if !m.handshakes.take(now) {
		m.count[handshakesShed]++
		return false
	}
	h := &hello{id: keysID(m.rand.Uint32()), madeAt: now}
	var err error
	h.state, err = m.newHandshake(m.self, p.id, h.id)
	if err == nil {
		h.datagram, _, _, err = h.state.WriteMessage(appendLinkHeader(nil, byte(m.chart.controlMark())|kindHello, m.self, h.id), m.introduction(now, p))
	}
	if err != nil {
		m.count[handshakesShed]++
		return false
	}
	p.hello = h
	return true
}

// shakeHands starts or repeats a hello if need be, and returns when to again.
func (m *Mesh) shakeHands(now mono.Time, p *peer) mono.Time {
	if p.hello == nil {
		if p.current != nil && p.current.sent < renewAfter || now >= p.wantedUntil {
			return mono.Never
		}
		if k := p.unusedKeys(now); k != nil && now < k.madeAt.Add(firstRoundTrip) {
			return k.madeAt.Add(firstRoundTrip)
		}
		if m.greetings == 0 {
			return now
		}
		m.greetings--
		if !m.startHello(now, p) {
			return now.Add(minHelloRepeat)
		}
	}
	h := p.hello
	repeatAt := func() mono.Time {
		return h.sentAt.Add(min(max(h.sentAt.Sub(h.madeAt)/8, minHelloRepeat), maxHelloRepeat))
	}
	if h.sentAt == 0 || now >= repeatAt() {
		if h.sentAt != 0 {
			unmark(h.datagram)
		}
		h.sentAt = max(now, 1)
		own := p.ownWay()
		m.courier.sendTraced(p.id, own, h.datagram)
		if len(own) > 0 {
			m.courier.sendTraced(p.id, nil, h.datagram)
		}
	}
	return repeatAt()
}

// unusedKeys returns the keys of the last hello answered, if that was lately and the peer has not used them yet.
func (r *keyring) unusedKeys(now mono.Time) *keys {
	if n := len(r.all); n > 0 && r.all[n-1].welcome != nil && now.Sub(max(r.all[n-1].welcomedAt[0], r.all[n-1].welcomedAt[1])) < visitFor {
		return r.all[n-1]
	}
	return nil
}

// reintroduce greets a peer that uses keys which this node does not have, as after a restart.
func (m *Mesh) reintroduce(now mono.Time, from session.NodeID, via path) {
	if m.Reachable(from) {
		return
	}
	p := m.want(now, from, visitFor)
	if !m.startHello(now, p) {
		return
	}
	m.touch(p)
	if h := p.hello; len(via) > 0 && now.Sub(h.repliedAt) >= answerEvery {
		h.repliedAt = now
		m.courier.sendTraced(p.id, via.reversed(), h.datagram)
	}
}

// visitor is a hello that waits for its turn, so that a crowd of them cannot hold up frames.
type visitor struct {
	from    session.NodeID
	id      keysID
	message []byte
	via     path
}

func (m *Mesh) takeHello(now mono.Time, from session.NodeID, id keysID, data []byte, via path) {
	switch {
	case m.welcome(now, from, id, via):
	case slices.ContainsFunc(m.visitors, func(v visitor) bool { return v.id == id && (len(v.via) == 0) == (len(via) == 0) }):
		m.count[replayed]++
	case len(m.visitors) == handshakeBurst:
		m.count[handshakesShed]++
	default:
		m.visitors = append(m.visitors, visitor{from, id, slices.Clone(data[linkHeader:]), slices.Clone(via)})
	}
}

// answerVisitors answers a few of the hellos that wait.
func (m *Mesh) answerVisitors(now mono.Time) {
	n := min(len(m.visitors), handshakesPerFlush)
	for _, v := range m.visitors[:n] {
		if !m.welcome(now, v.from, v.id, v.via) {
			m.acceptHello(now, v.from, v.id, v.message)
			m.welcome(now, v.from, v.id, v.via)
		}
	}
	m.visitors = slices.Delete(m.visitors, 0, n)
}

// welcome answers a hello, the way that it came. It returns false if no keys have been made for it.
func (m *Mesh) welcome(now mono.Time, from session.NodeID, id keysID, via path) bool {
	p, k := m.keys(from, id)
	if k == nil {
		return false
	}
	answeredAt := &k.welcomedAt[min(len(via), 1)]
	if k.welcome == nil || now < *answeredAt {
		m.count[replayed]++
		return true
	}
	// The initiator will send the way that the welcome came. So a relayed hello is
	// answered along the route only if the first answer did not get back.
	back := via.reversed()
	m.courier.sendTraced(p.id, back, k.welcome)
	own := p.ownWay()
	if !slices.Equal(back, own) && (len(via) == 0 || *answeredAt != 0) {
		m.courier.sendTraced(p.id, own, k.welcome)
	}
	if *answeredAt == 0 && (len(via) == 0 || k.welcomedAt[0] == 0) {
		k.welcomedBy = back
	}
	*answeredAt = now.Add(answerEvery)
	unmark(k.welcome)
	return true
}

// acceptHello makes keys for a hello that is genuine.
func (m *Mesh) acceptHello(now mono.Time, from session.NodeID, id keysID, message []byte) {
	state, err := m.newHandshake(from, m.self, id)
	if err != nil || m.chart.topology.Node(from) == nil || !m.handshakes.take(now) {
		m.count[handshakesShed]++
		return
	}
	payload, _, _, err := state.ReadMessage(nil, message)
	serial, genuine := m.checkIntroduction(payload, state, from)
	if err != nil || !genuine {
		m.count[forged]++
		return
	}
	p := m.want(now, from, visitFor)
	welcome, open, send, err := state.WriteMessage(appendLinkHeader(nil, byte(withPriority(m.chart.controlMark()))|kindWelcome, m.self, id), m.introduction(now, p))
	if err != nil {
		m.count[forged]++
		return
	}
	k := newKeys(id, serial, payload, now, send, open)
	k.welcome = welcome
	p.add(k)
}

func (m *Mesh) takeWelcome(now mono.Time, from session.NodeID, id keysID, data []byte, via path) {
	p := m.peer(from)
	if p == nil || p.hello == nil || p.hello.id != id {
		m.count[replayed]++
		return
	}
	h := p.hello
	p.hello = nil // a handshake cannot go on after a bad message
	m.touch(p)
	payload, send, open, err := h.state.ReadMessage(nil, data[linkHeader:])
	serial, genuine := m.checkIntroduction(payload, h.state, from)
	if err != nil || !genuine {
		m.count[forged]++
		return
	}
	k := newKeys(id, serial, payload, h.madeAt, send, open)
	p.add(k)
	if !p.up {
		p.ready = payload[8]&flagReady != 0
	}
	m.establish(now, p, k, via.reversed())
}

// establish starts sending under keys that the peer has proved to hold, after a handshake along that path.
// It returns false if another handshake must come first.
func (m *Mesh) establish(now mono.Time, p *peer, k *keys, via path) bool {
	m.count[handshakesDone]++
	if p.current != nil && p.current.life != k.life {
		m.count[peerRestarts]++
		p.former = append(p.former[max(len(p.former)+1-formerLives, 0):], p.current.life)
		m.dropMessages(p, mono.Never)
		p.streams, p.latest, p.latestBy, p.arrivals, p.seeker = nil, sighting{}, [classes]sighting{}, arrivals{}, seeker{}
		p.up, p.answering, p.detoured = false, false, false
		p.table.reset(now)
	}
	if slices.Contains(p.former, k.life) { // it has kept the streams that another process made this end drop, so it must see a new life too
		p.keyring = keyring{life: m.rand.Uint64()}
		m.touch(p)
		m.choose(p.shard)
		return false
	}
	if p.current == nil || p.current.life != k.life {
		// A late datagram of an earlier life would restart the streams at this end alone.
		p.all = slices.DeleteFunc(p.all, func(old *keys) bool { return old.life != k.life })
	}
	p.current, p.hello, k.welcome, p.heardAt = k, nil, nil, now
	p.trim()
	if p.up {
		m.ping(p)
		return true
	}
	// A handshake shows both directions, as a report does.
	if m.chart.allows(p.id, via) {
		p.seeker = seeker{}
		likeliest := p.ownWay()
		m.prove(now, p, now, via, min(now.Sub(k.madeAt), firstRoundTrip))
		if len(via) > 0 {
			m.try(now, p, likeliest) // after a one-way cut, the hello and the welcome took different paths
		}
	}
	m.choose(p.shard)
	return true
}
