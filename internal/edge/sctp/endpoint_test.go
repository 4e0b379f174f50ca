package sctp

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
)

// peer sends the packets that a test makes by hand.
type peer struct {
	testing.TB
	link        udpLink
	to          netip.AddrPort
	own, theirs offer
	tag         uint32 // of the last packet that it took
}

func newPeer(t testing.TB, to Address) *peer {
	link, err := openUDP(netip.AddrPortFrom(loopback, 0))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = link.Close() })
	return &peer{TB: t, link: link, to: netip.AddrPortFrom(to.Addr(), to.UDPPort)}
}

const peerPort = 7

func (p *peer) send(tag uint32, chunks ...chunk) {
	p.link.send(p.to, header{peerPort, testPort, tag}.packet(chunks...))
}

// next returns the first chunk of the next packet that is no heartbeat.
func (p *peer) next() chunk {
	p.Helper()
	_ = p.link.SetReadDeadline(time.Now().Add(patience))
	for {
		buffer := make([]byte, 2000)
		n, _, err := p.link.receive(buffer)
		h, chunks, ok := parse(buffer[:n])
		if err != nil || !ok {
			p.Fatalf("got %x, %v", buffer[:n], err)
		}
		if chunks[0].kind != chunkHeartbeat {
			p.tag = h.tag
			return chunks[0]
		}
	}
}

func (p *peer) expect(kind byte) []byte {
	p.Helper()
	c := p.next()
	if c.kind != kind {
		p.Fatalf("got a chunk of type %d, want %d", c.kind, kind)
	}
	return c.value
}

// init returns the COOKIE ECHO for a new INIT, which has the Supported Address Types that Linux sends.
func (p *peer) init() chunk {
	p.own = newOffer()
	p.send(0, chunk{kind: chunkInit, value: append(p.own.append(nil), parameter(12, []byte{0, 5, 0, 6})...)})
	ack := p.expect(chunkInitAck)
	p.theirs, _ = parseOffer(ack)
	return chunk{kind: chunkCookieEcho, value: findParameter(ack[initBytes:], parameterCookie)}
}

func (p *peer) connect() chunk {
	echo := p.init()
	p.send(p.theirs.tag, echo)
	p.expect(chunkCookieAck)
	return echo
}

// data is the n-th message, on stream 0.
func (p *peer) data(n uint16, text string) chunk {
	const whole = 3
	value := be.AppendUint32(be.AppendUint16(be.AppendUint16(be.AppendUint32(nil, p.own.firstTSN+uint32(n)), 0), n), testPPID)
	return chunk{chunkData, whole, append(value, text...)}
}

func mustRead(t *testing.T, a Association, want string) {
	t.Helper()
	if m, err := a.Read(); err != nil || string(m.Data) != want {
		t.Fatalf("read %.20q, %v; want %.20q", m.Data, err, want)
	}
}

func TestNothingIsKeptBeforeAGoodCookie(t *testing.T) {
	at := overUDP()
	l, p := listen(t, at, anybody, silentFor), newPeer(t, at)
	echo := p.init()
	altered := chunk{kind: chunkCookieEcho, value: slices.Clone(echo.value)}
	altered.value[initBytes+5]++
	p.send(p.theirs.tag, altered)
	p.send(p.theirs.tag+1, echo)
	p.link.send(p.to, header{peerPort + 1, testPort, p.theirs.tag}.packet(echo))
	stale := l.sealCookie(cookie{p.theirs, p.own, mono.Now().Add(-2 * cookieLife)}, netip.AddrPortFrom(loopback, peerPort))
	p.send(p.theirs.tag, chunk{kind: chunkCookieEcho, value: stale})
	p.expect(chunkError) // and no answer to the three before it
	if len(l.all()) != 0 {
		t.Fatal("an association was made")
	}
	p.send(p.theirs.tag, echo, p.data(0, "bundled"))
	mustRead(t, accept(t, l), "bundled")
}

func TestAPacketWithTheWrongTagOrChecksumDoesNothing(t *testing.T) {
	at := overUDP()
	l, p := listen(t, at, anybody, silentFor), newPeer(t, at)
	p.connect()
	a := accept(t, l)
	p.send(p.theirs.tag+1, p.data(0, "forged"))
	p.send(p.theirs.tag+1, chunk{kind: chunkAbort})
	p.send(p.theirs.tag, chunk{kind: chunkAbort, flags: flagReflected})
	p.send(p.own.tag, chunk{kind: chunkShutdownComplete, flags: flagReflected}, p.data(0, "smuggled"))
	damaged := header{peerPort, testPort, p.theirs.tag}.packet(p.data(0, "good"))
	damaged[len(damaged)-1]++
	p.link.send(p.to, damaged)
	p.send(p.theirs.tag, chunk{kind: 0x3f}, p.data(0, "after a chunk that says stop"))
	p.send(p.theirs.tag, chunk{kind: 0xbf}, p.data(0, "good"))
	mustRead(t, a, "good")
}

func TestOnlyANewCookieReplacesAnAssociation(t *testing.T) {
	at := overUDP()
	l, p := listen(t, at, anybody, silentFor), newPeer(t, at)
	oldEcho := p.connect()
	first, before := accept(t, l), *p
	echo := p.init()
	before.send(before.theirs.tag, before.data(0, "an INIT alone changes nothing"))
	mustRead(t, first, "an INIT alone changes nothing")
	p.send(p.theirs.tag, echo)
	second := accept(t, l)
	if _, err := first.Read(); !errors.Is(err, ErrAborted) {
		t.Fatal(err)
	}
	p.send(before.theirs.tag, oldEcho)
	p.send(p.theirs.tag, p.data(0, "nor does a replay"))
	mustRead(t, second, "nor does a replay")
}

func TestARestartAbortsWhatAKilledProcessLeftThoughThePeerIsIdle(t *testing.T) {
	at := overUDP()
	l, p := listen(t, at, anybody, silentFor), newPeer(t, at)
	p.connect()
	accept(t, l)
	l.mu.Lock()
	left := slices.Clone(l.memory)
	l.mu.Unlock()
	_ = l.link.Close() // as a kill does, with no ABORT
	next, err := Listen(at, anybody, left)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = next.Close() }()
	p.expect(chunkAbort)
	if p.tag != p.own.tag {
		t.Errorf("the ABORT has the tag %x, and the peer's is %x", p.tag, p.own.tag)
	}
}

// A held SACK comes after 200 ms, so one of ten that comes sooner shows that none is held, however busy the machine.
func TestALoneMessageIsAcknowledgedAtOnce(t *testing.T) {
	at := overUDP()
	l, p := listen(t, at, anybody, silentFor), newPeer(t, at)
	p.connect()
	a, quickest := accept(t, l), time.Hour
	for n := range uint16(10) {
		sent := time.Now()
		p.send(p.theirs.tag, p.data(n, "x"))
		p.expect(chunkSack)
		quickest = min(quickest, time.Since(sent))
		mustRead(t, a, "x")
	}
	if quickest > 150*time.Millisecond {
		t.Errorf("the quickest SACK took %v", quickest)
	}
}

func TestAJumboPacketIsTakenUnlessOneChunkIsTooLong(t *testing.T) {
	at := overUDP()
	l, p := listen(t, at, anybody, silentFor), newPeer(t, at)
	p.connect()
	a, long := accept(t, l), string(make([]byte, 5000))
	p.send(p.theirs.tag, p.data(0, long), p.data(1, long))
	mustRead(t, a, long)
	mustRead(t, a, long)
	p.send(p.theirs.tag, p.data(2, long+long))
	if _, err := a.Read(); !errors.Is(err, ErrTooLong) {
		t.Error(err)
	}
}

// FuzzChunks sends anything under the right tag and checksum. The listener must still take an association afterwards.
func FuzzChunks(f *testing.F) {
	for _, kind := range []byte{chunkData, chunkInit, chunkSack, chunkHeartbeat, chunkHeartbeatAck, chunkShutdown, chunkCookieEcho} {
		f.Add(chunk{kind, 3, newOffer().append(nil)}.append(nil))
	}
	at := overUDP()
	l := listen(f, at, anybody, silentFor)
	f.Fuzz(func(t *testing.T, chunks []byte) {
		p := newPeer(t, at)
		p.connect()
		accept(t, l)
		packet := append(make([]byte, headerBytes), chunks...)
		header{peerPort, testPort, p.theirs.tag}.stamp(packet)
		p.link.send(p.to, packet)
		dial(t, ownAddress(), at)
		accept(t, l)
	})
}
