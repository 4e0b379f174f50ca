package assoc

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/records"
)

const (
	edgePort, gnbPort = 38412, 7
	testPPID          = 60
	patience          = 10 * time.Second
	start             = mono.Time(time.Hour)
)

var (
	edgeWay   = netip.MustParseAddrPort("192.0.2.1:0")
	gnbWay    = netip.MustParseAddrPort("192.0.2.2:0")
	secondWay = netip.MustParseAddrPort("198.51.100.2:0")
)

func anybody(netip.Addr) bool { return true }

// peer gives an Endpoint the packets that a test makes by hand.
type peer struct {
	testing.TB
	edge        *Endpoint
	now         mono.Time
	way         netip.AddrPort // that it sends from
	own, theirs offer
	accepted    *Association
}

type sent struct {
	chunk
	way netip.AddrPort
}

func newPeer(t testing.TB) *peer {
	p := &peer{TB: t, edge: NewEndpoint(start, edgePort, [32]byte{1}, patience), now: start, way: gnbWay}
	p.edge.Keep(records.Open(new(records.Heap)))
	return p
}

// takeOver goes on from the records of the last flush.
func (p *peer) takeOver() {
	p.Helper()
	if p.edge = Resume(p.now, p.edge.store); p.edge == nil {
		p.Fatal("its records are damaged")
	}
	p.accepted = nil
	for _, a := range p.edge.Associations() {
		p.accepted = a
	}
}

// kept lists the records of a Store.
func kept(store *records.Store) (all []string) {
	for kind := records.SCTPEndpoint; kind <= records.SCTPUnread; kind++ {
		for id, record := range store.All(kind) {
			all = append(all, fmt.Sprintf("%d %x %x", kind, id, record))
		}
	}
	return all
}

func (p *peer) send(tag uint32, chunks ...chunk) {
	p.sendPacket(header{gnbPort, edgePort, tag}.packet(chunks...))
}

func (p *peer) sendPacket(packet []byte) {
	p.now = p.now.Add(time.Microsecond)
	if a := p.edge.Receive(p.now, p.way, packet, anybody); a != nil {
		p.accepted = a
	}
}

func (p *peer) flush() (all []sent) {
	p.edge.Flush(p.now, func(way netip.AddrPort, packet []byte) {
		_, chunks, ok := parse(slices.Clone(packet))
		if !ok {
			p.Fatalf("it sent %x", packet)
		}
		for _, c := range chunks {
			all = append(all, sent{c, way})
		}
	})
	return all
}

// expect demands that the next Flush sends just these kinds of chunk.
func (p *peer) expect(kinds ...byte) []sent {
	p.Helper()
	got := p.flush()
	if !slices.EqualFunc(got, kinds, func(s sent, kind byte) bool { return s.kind == kind }) {
		p.Fatalf("it sent %v, and not chunks of the types %v", got, kinds)
	}
	return got
}

// init returns the COOKIE ECHO for a new INIT, which has a second address and the Supported Address Types that Linux sends.
func (p *peer) init() chunk {
	p.own = offer{p.own.tag + 1, Window, MaxStreams, MaxStreams, 1<<32 - 2}
	p.send(0, chunk{kind: chunkInit, value: slices.Concat(p.own.append(nil), parameter(parameterIPv4, secondWay.Addr().AsSlice()),
		parameter(parameterIPv4, []byte{127, 0, 0, 1}), parameter(12, []byte{0, 5, 0, 6}))})
	ack := p.expect(chunkInitAck)[0].value
	p.theirs, _ = parseOffer(ack)
	return chunk{kind: chunkCookieEcho, value: findParameter(ack[initBytes:], parameterCookie)}
}

func (p *peer) connect() chunk {
	echo := p.init()
	p.send(p.theirs.tag, echo)
	p.expect(chunkCookieAck)
	return echo
}

func connected(t testing.TB) *peer {
	p := newPeer(t)
	p.connect()
	return p
}

// data is the n-th message, on stream 0.
func (p *peer) data(n uint16, text string) chunk {
	value := be.AppendUint32(be.AppendUint16(be.AppendUint16(be.AppendUint32(nil, p.own.firstTSN+uint32(n)), 0), n), testPPID)
	return chunk{chunkData, flagFirst | flagLast, append(value, text...)}
}

// sack acknowledges the edge's first chunks, and then the blocks between each two offsets.
func (p *peer) sack(chunks, window uint32, offsets ...uint16) {
	value := be.AppendUint32(be.AppendUint32(be.AppendUint32(nil, p.theirs.firstTSN-1+chunks), window), uint32(len(offsets)/2)<<16)
	for _, offset := range offsets {
		value = be.AppendUint16(value, offset)
	}
	p.send(p.theirs.tag, chunk{kind: chunkSack, value: value})
}

func (p *peer) write(text string) {
	p.Helper()
	if err := p.accepted.Write(Message{Data: []byte(text)}); err != nil {
		p.Fatal(err)
	}
}

func mustRead(t *testing.T, a *Association, want ...string) {
	t.Helper()
	var got []string
	for m, ok := a.Read(); ok; m, ok = a.Read() {
		got = append(got, string(m.Data))
	}
	if !slices.Equal(got, want) || a.Err() != nil {
		t.Fatalf("read %.20q, %v; want %.20q", got, a.Err(), want)
	}
}
