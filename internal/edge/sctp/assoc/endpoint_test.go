package assoc

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/edge/records"
)

func TestNothingIsKeptBeforeAGoodCookie(t *testing.T) {
	p := newPeer(t)
	stale, staleTag := p.init(), p.theirs.tag
	p.now = p.now.Add(2 * cookieLife)
	echo := p.init()
	altered := chunk{kind: chunkCookieEcho, value: slices.Clone(echo.value)}
	altered.value[initBytes+5]++
	p.send(p.theirs.tag, altered)
	p.send(p.theirs.tag+1, echo)
	p.sendPacket(header{gnbPort + 1, edgePort, p.theirs.tag}.packet(echo))
	p.send(staleTag, stale)
	if p.expect(chunkError); len(p.edge.Associations()) != 0 {
		t.Fatal("an association was made")
	}
	p.send(p.theirs.tag, echo, p.data(0, "bundled"))
	mustRead(t, p.accepted, "bundled")
}

func TestAFloodOfINITsKeepsNoState(t *testing.T) {
	p := connected(t)
	before := kept(p.edge.store)
	for i := range uint32(10_000) {
		p.sendPacket(header{uint16(i) + 1, edgePort, 0}.packet(offer{i + 1, Window, 2, 2, i}.init()))
	}
	if answers := len(p.flush()); answers != maxAnswers || !slices.Equal(kept(p.edge.store), before) || len(p.edge.Associations()) != 1 {
		t.Errorf("it sent %d answers, or its state has changed", answers)
	}
}

func TestAPacketWithTheWrongTagOrChecksumDoesNothing(t *testing.T) {
	p := connected(t)
	p.send(p.theirs.tag+1, p.data(0, "forged"))
	p.send(p.theirs.tag+1, chunk{kind: chunkAbort})
	p.send(p.theirs.tag, chunk{kind: chunkAbort, flags: flagReflected})
	p.send(p.own.tag, chunk{kind: chunkShutdownComplete, flags: flagReflected}, p.data(0, "smuggled"))
	damaged := header{gnbPort, edgePort, p.theirs.tag}.packet(p.data(0, "good"))
	damaged[len(damaged)-1]++
	p.sendPacket(damaged)
	p.send(p.theirs.tag, chunk{kind: 0x3f}, p.data(0, "after a chunk that says stop"))
	p.expect()
	p.send(p.theirs.tag, chunk{kind: 0xbf}, p.data(0, "good"))
	mustRead(t, p.accepted, "good")
}

func TestOnlyANewCookieReplacesAnAssociation(t *testing.T) {
	p := newPeer(t)
	oldEcho := p.connect()
	first, before := p.accepted, *p
	echo := p.init()
	p.send(before.theirs.tag, before.data(0, "an INIT alone changes nothing"))
	mustRead(t, first, "an INIT alone changes nothing")
	if p.send(p.theirs.tag, echo); !errors.Is(first.Err(), ErrAborted) {
		t.Fatal(first.Err())
	}
	second := p.accepted
	p.send(before.theirs.tag, oldEcho)
	p.send(p.theirs.tag, p.data(0, "nor does a replay"))
	mustRead(t, second, "nor does a replay")
}

func TestALoneMessageIsAcknowledgedAtOnce(t *testing.T) {
	p := connected(t)
	p.send(p.theirs.tag, p.data(0, "x"))
	p.expect(chunkSack)
}

func TestASackNamesGapsAndDuplicates(t *testing.T) {
	p := connected(t)
	p.send(p.theirs.tag, p.data(0, "a"), p.data(5, "f"), p.data(2, "c"), p.data(3, "d"), p.data(2, "c"))
	want := be.AppendUint32(be.AppendUint32(nil, p.own.firstTSN), Window-4*(chunkCost+1))
	want = be.AppendUint32(append(want, 0, 2, 0, 1, 0, 2, 0, 3, 0, 5, 0, 5), p.own.firstTSN+2)
	if got := p.expect(chunkSack)[0].value; !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
	p.send(p.theirs.tag, p.data(1, "b"))
	mustRead(t, p.accepted, "a", "b", "c", "d")
}

func TestAJumboPacketIsTakenAndATooLongMessageIsNot(t *testing.T) {
	p, long := connected(t), string(make([]byte, 30_000))
	p.send(p.theirs.tag, p.data(0, long), p.data(1, long))
	mustRead(t, p.accepted, long, long)
	for n, flags := range []byte{flagFirst, 0, flagLast} {
		part := p.data(2+uint16(n), long)
		part.flags = flags
		p.send(p.theirs.tag, part)
	}
	if p.expect(chunkAbort); !errors.Is(p.accepted.Err(), ErrTooLong) {
		t.Error(p.accepted.Err())
	}
}

func TestAMessageOnAStreamThatWasNotOfferedIsReportedAndDropped(t *testing.T) {
	p := connected(t)
	stray := p.data(0, "stray")
	stray.value[5] = MaxStreams
	p.send(p.theirs.tag, stray, p.data(1, "next"))
	p.expect(chunkError, chunkSack)
	mustRead(t, p.accepted, "next")
}

func TestAPeerThatIgnoresTheWindowFillsNoMoreThanThat(t *testing.T) {
	p, text := connected(t), string(make([]byte, 1000))
	for n := range uint16(5000) {
		p.send(p.theirs.tag, p.data(n+1, text))
	}
	if held := p.accepted.in.held; held > Window+cost([]byte(text)) {
		t.Errorf("it holds %d bytes", held)
	}
	p.send(p.theirs.tag, p.data(0, "the one that they wait for"))
	if m, _ := p.accepted.Read(); string(m.Data) != "the one that they wait for" {
		t.Errorf("read %q", m.Data)
	}
}

// Bug 1825.
func TestAPeerMayUseItsSecondAddressAndNoOther(t *testing.T) {
	p := connected(t)
	p.way = netip.MustParseAddrPort("127.0.0.1:0") // which it listed, and cannot have meant
	p.send(p.theirs.tag, p.data(0, "from a stranger"))
	p.expect(chunkAbort)
	p.way = secondWay
	p.send(p.theirs.tag, p.data(0, "from the second"))
	mustRead(t, p.accepted, "from the second")

	p.write("answer")
	got := p.expect(chunkHeartbeat, chunkSack, chunkData)
	if got[0].way != secondWay || got[2].way != gnbWay {
		t.Fatalf("before the second address has answered, it sent %v", got)
	}
	p.send(p.theirs.tag, chunk{kind: chunkHeartbeatAck, value: parameter(parameterHeartbeat, p.accepted.nonce(0))})
	p.expect()
	p.send(p.theirs.tag, chunk{kind: chunkHeartbeatAck, value: got[0].value})
	if got := p.expect(chunkSack, chunkData); got[1].way != secondWay {
		t.Errorf("after it, it sent %v", got)
	}
}

func TestATimeoutTriesThePeersOtherAddress(t *testing.T) {
	p := connected(t)
	p.write("lost")
	p.expect(chunkData)
	p.now = p.now.Add(LeastRTO)
	if got := p.expect(chunkHeartbeat, chunkData); got[0].way != secondWay {
		t.Errorf("it sent %v", got)
	}
}

// Bug 2071. A gNB may list a private address, such as a container bridge's, at which the edge finds another machine.
func TestAStrangerAtAListedAddressEndsNoAssociation(t *testing.T) {
	p := connected(t)
	p.write("lost")
	p.expect(chunkData)
	p.now = p.now.Add(LeastRTO)
	p.expect(chunkHeartbeat, chunkData)
	stray := chunk{kind: chunkAbort, flags: flagReflected}
	p.way = secondWay
	p.send(p.own.tag, stray)
	p.way = gnbWay
	p.send(p.theirs.tag, p.data(0, "still here"))
	mustRead(t, p.accepted, "still here")

	p.send(p.own.tag, stray)
	if !errors.Is(p.accepted.Err(), ErrAborted) {
		t.Errorf("the peer's own ABORT has left %v", p.accepted.Err())
	}
}

func TestALostMessageIsRepeatedSoonAfterALaterOneHasArrived(t *testing.T) {
	p := connected(t)
	for _, text := range []string{"lost", "arrived"} {
		p.write(text)
		p.expect(chunkData)
	}
	p.sack(0, Window, 2, 2)
	p.expect()
	p.now = p.now.Add(leastReorderWait)
	if got := p.expect(chunkData); string(got[0].value[dataBytes:]) != "lost" {
		t.Errorf("it sent %v", got)
	}
}

func TestTheCongestionWindowRisesAndFalls(t *testing.T) {
	p := connected(t)
	for range 200 {
		p.write(string(make([]byte, maxFragment)))
	}
	var acked uint32
	for _, want := range []int{4, 8, 16} {
		got := len(p.flush())
		if acked += uint32(got); got != want {
			t.Fatalf("it sent %d packets in slow start, not %d", got, want)
		}
		p.sack(acked, Window)
	}
	flight := len(p.flush())
	p.sack(acked, Window, 2, uint16(flight))
	if got := len(p.flush()); got != flight/2 {
		t.Errorf("after a loss among %d it sent %d", flight, got)
	}
	p.now = p.now.Add(LeastRTO)
	p.expect(chunkHeartbeat, chunkData)
}

func TestAClosedWindowIsTriedWithOneChunk(t *testing.T) {
	p := connected(t)
	p.sack(0, 0)
	p.write("probe")
	p.write("next")
	p.expect(chunkData)
	p.sack(0, 0)
	p.expect()
	p.sack(0, Window)
	p.expect(chunkData, chunkData)
}

func TestAShutdownWaitsForWhatWasWritten(t *testing.T) {
	p := connected(t)
	p.write("last")
	shutdown := func(acked uint32) {
		p.send(p.theirs.tag, chunk{kind: chunkShutdown, value: be.AppendUint32(nil, p.theirs.firstTSN-1+acked)})
	}
	shutdown(0)
	p.expect(chunkData)
	shutdown(1)
	p.expect(chunkShutdownAck)
	p.send(p.theirs.tag, chunk{kind: chunkShutdownComplete})
	if p.expect(); !errors.Is(p.accepted.Err(), io.EOF) {
		t.Error(p.accepted.Err())
	}
}

func TestOurShutdownWaitsForWhatWasWrittenAndOutlivesATakeover(t *testing.T) {
	p := connected(t)
	p.write("last")
	p.accepted.Shutdown()
	p.expect(chunkData)
	p.takeOver()
	p.send(p.theirs.tag, p.data(0, "too late"))
	p.expect(chunkSack, chunkData)
	p.sack(1, Window)
	if got := p.expect(chunkShutdown); be.Uint32(got[0].value) != p.own.firstTSN {
		t.Errorf("its SHUTDOWN acknowledges %x", got[0].value)
	}
	mustRead(t, p.accepted)
	p.send(p.theirs.tag, chunk{kind: chunkShutdownAck})
	if p.expect(chunkShutdownComplete); !errors.Is(p.accepted.Err(), net.ErrClosed) || len(kept(p.edge.store)) != 1 {
		t.Error(p.accepted.Err(), kept(p.edge.store))
	}
}

func TestAPeerThatNeverFinishesOurShutdownIsAborted(t *testing.T) {
	p := connected(t)
	for p.accepted.Shutdown(); p.accepted.Err() == nil && p.now.Sub(start) < 2*patience; p.flush() {
		p.now = p.now.Add(patience / silentTurns)
		p.sack(0, Window)
	}
	if !errors.Is(p.accepted.Err(), ErrSilent) {
		t.Error(p.accepted.Err())
	}
}

func TestAnOutlineIsEnoughToShutDown(t *testing.T) {
	p := connected(t)
	p.write("lost")
	p.expect(chunkData)
	p.edge = ShutdownOutline(p.now, p.edge.Outline())
	p.send(p.theirs.tag, p.data(0, "what the gNB has said since"))
	p.expect(chunkSack, chunkShutdown)
	p.send(p.theirs.tag, chunk{kind: chunkShutdownAck})
	if p.expect(chunkShutdownComplete); len(p.edge.Associations()) != 0 {
		t.Error("the association goes on")
	}
}

func TestASuccessorHasTheMessagesThatWereNotActedOnAndNoOthers(t *testing.T) {
	p := connected(t)
	p.send(p.theirs.tag, p.data(0, "at once"), p.data(1, "borrowed"), p.data(2, "out of turn"), p.data(3, "unread"), p.data(5, "early"))
	p.accepted.Read()
	p.accepted.Borrow()
	later := p.accepted.Borrow()
	p.flush()
	if n := p.edge.store.Len(records.SCTPUnread); n != 3 {
		t.Errorf("%d messages have records", n)
	}
	p.accepted.Done(later)
	p.takeOver()
	p.send(p.theirs.tag, p.data(4, "missing"))
	mustRead(t, p.accepted, "borrowed", "unread", "missing", "early")
	if p.flush(); len(kept(p.edge.store)) != 2 {
		t.Errorf("it still has the records %q", kept(p.edge.store))
	}
}

func TestAnAssociationsNumberIsNeverUsedAgain(t *testing.T) {
	p := connected(t)
	first := p.accepted.Number()
	p.write("unacknowledged")
	p.flush()
	p.send(p.theirs.tag, chunk{kind: chunkAbort})
	p.flush()
	p.takeOver()
	if p.connect(); p.accepted.Number() <= first || len(kept(p.edge.store)) != 2 {
		t.Errorf("it has number %d after %d, and the records %q", p.accepted.Number(), first, kept(p.edge.store))
	}
}

func TestAStallIsNotTakenForThePeersSilence(t *testing.T) {
	p := connected(t)
	p.now = p.now.Add(time.Hour)
	for p.flush(); p.accepted.Err() == nil; p.flush() {
		p.now = p.now.Add(patience / silentTurns)
	}
	if waited := p.now.Sub(start) - time.Hour; !errors.Is(p.accepted.Err(), ErrSilent) || waited.Round(time.Second) != patience {
		t.Errorf("%v after the stall: %v", waited, p.accepted.Err())
	}
}

// FuzzChunks sends any two packets under the right tag and checksum, to an association that has chunks in flight.
// The Endpoint must keep its own counts, be coded whole, and still take an association.
func FuzzChunks(f *testing.F) {
	p := connected(f)
	for _, kind := range []byte{chunkData, chunkInit, chunkSack, chunkHeartbeat, chunkHeartbeatAck, chunkShutdown, chunkCookieEcho} {
		f.Add(chunk{kind, 3, p.theirs.append(nil)}.append(nil), p.data(1, "early").append(nil))
	}
	gaps := append(be.AppendUint32(be.AppendUint32(nil, p.theirs.firstTSN), Window), 0, 1, 0, 0, 0, 2, 0, 3)
	f.Add(chunk{kind: chunkSack, value: gaps}.append(nil), p.data(0, "first").append(nil))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		p := connected(t)
		p.write(string(make([]byte, 8*maxFragment)))
		for _, chunks := range [][]byte{first, second} {
			p.flush()
			packet := append(make([]byte, headerBytes), chunks...)
			header{gnbPort, edgePort, p.theirs.tag}.stamp(packet)
			p.sendPacket(packet)
			checkCounts(t, p.accepted)
			p.now = p.now.Add(LeastRTO / 2)
		}
		p.flush()
		p.takeOver()
		p.flush()
		p.connect()
	})
}

// FuzzResume replaces one record, and demands a refusal or an Endpoint that works.
func FuzzResume(f *testing.F) {
	p := connected(f)
	p.write("unacknowledged")
	p.send(p.theirs.tag, p.data(0, "unread"), p.data(2, "early"))
	p.flush()
	for kind := records.SCTPEndpoint; kind <= records.SCTPUnread; kind++ {
		for _, record := range p.edge.store.All(kind) {
			f.Add(uint8(kind), slices.Clone(record))
		}
	}
	f.Fuzz(func(t *testing.T, damaged uint8, other []byte) {
		store := records.Open(new(records.Heap))
		for kind := records.SCTPEndpoint; kind <= records.SCTPUnread; kind++ {
			for id, record := range p.edge.store.All(kind) {
				if kind == records.Kind(damaged) {
					record = other
				}
				store.Put(kind, id, record)
			}
		}
		e := Resume(start, store)
		if e == nil {
			return
		}
		e.Flush(start, func(netip.AddrPort, []byte) {})
		for _, a := range e.Associations() {
			checkCounts(t, a)
		}
	})
}
