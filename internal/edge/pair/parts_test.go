package pair

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/network/pki"
)

// A call's counters are 27 words, of which five rise with each frame.
// A download puts its counters for every datagram.
func TestATurnSendsOnlyTheLastVersionOfARecord(t *testing.T) {
	const ues, versions, size = 100, 40, 216
	active, mirror := records.Open(new(records.Heap)), records.Open(new(records.Heap))
	record := make([]byte, size)
	for turn := range uint64(20) {
		for version := range uint64(versions) {
			for word := range 5 {
				binary.LittleEndian.PutUint64(record[40*word:], 1<<40+1400*(turn*versions+version))
			}
			for id := range uint64(ues) {
				if active.Put(records.Counters, id, record); (id+turn+version)%7 == 0 {
					active.Delete(records.Counters, id)
				}
			}
		}
		active.Put(records.Counters, ues, record[:turn])
		coded := appendChanges(nil, active.AppendTurn(nil))
		if len(coded) > ues*size/2 {
			t.Fatalf("turn %d takes %d bytes a UE", turn, len(coded)/ues)
		}
		active.Commit()
		c := wire.Reader(coded)
		new(decoder).apply(mirror, &c)
		mirror.Commit()
		if c.Err() != nil || !maps.EqualFunc(maps.Collect(mirror.All(records.Counters)), maps.Collect(active.All(records.Counters)), bytes.Equal) {
			t.Fatalf("turn %d does not arrive: %v", turn, c.Err())
		}
	}
}

// Bug 3300: the mirror wrote the rest of the list again for each piece, and so fell further behind a member that was late.
func TestAMirrorWritesLittleForEachPieceOfALateTurn(t *testing.T) {
	const turn, listBytes, pieces = 5, 300_000, 500
	m := &Member{store: records.Open(new(records.Heap)), mirror: mirror{doubts: []uint64{turn}}}
	m.store.Put(records.Deliveries, turn, make([]byte, listBytes))
	m.store.Commit()
	before := m.store.Bytes()
	for piece := range uint64(pieces) {
		m.trimDoubt(progress{turn, piece * listBytes / pieces})
	}
	if grown := m.store.Bytes() - before; grown > 2*listBytes || m.mirror.trimmed.bytes != listBytes-listBytes/pieces {
		t.Errorf("it has taken %d more bytes, and knows of %+v", grown, m.mirror.trimmed)
	}
	if m.settleDoubts(turn); m.store.Len(records.Deliveries)+m.store.Len(records.Delivered) != 0 {
		t.Error("it keeps a record of a turn that has left")
	}
}

func FuzzAnyChangesAreAppliedOrRefused(f *testing.F) {
	f.Add([]byte{0, byte(records.Counters), 1, inWords, 3, 3, 1, 1})
	f.Add([]byte{0, 1, whole, 1, 7})
	f.Add([]byte{0, byte(records.Counters), 2, inWords, 9})
	f.Fuzz(func(t *testing.T, coded []byte) {
		s, c := records.Open(new(records.Heap)), wire.Reader(coded)
		s.Put(records.Counters, 1, []byte("a record"))
		if new(decoder).apply(s, &c); c.More() {
			t.Error("some are neither")
		}
	})
}

// pairAt returns a federation whose edge's first member is at 10.3.2.1, and its second at 10.3.2.2. Its core has a node at each of those hosts.
func pairAt(t *testing.T, hosts ...byte) (*federation.Topology, session.NodeID) {
	file := federationtest.File(16, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: len(hosts)})
	edge := federationtest.AddEdge(&file, 1, 1)
	federationtest.AddMirror(&file, edge)
	for i, host := range hosts {
		file.Cores[0].Shards[0].Nodes[i].Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 3, 2, host}), uint16(100+i))
	}
	topology, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	return topology, edge
}

func TestTheMirrorsMachineNeverHoldsTheWitnessesMajority(t *testing.T) {
	for _, c := range []struct {
		hosts []byte
		want  []int
	}{{[]byte{1, 2, 3}, []int{2, 0, 1}}, {[]byte{2, 2, 3}, []int{2}}, {[]byte{2, 1}, []int{1}}, {[]byte{2}, nil}, {[]byte{1, 2, 3, 4}, []int{2, 3, 0}}} {
		m := &Member{now: mono.Time(time.Hour)}
		m.topology, m.self = pairAt(t, c.hosts...)
		m.link.partner.hears = 0xff
		for r := range c.hosts {
			m.panel.answers[r].At = m.now
		}
		var got []int
		for _, v := range m.chooseWitnesses() {
			got = append(got, v.node.Replica())
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("of nodes at %v it chooses %v", c.hosts, got)
		}
	}
}

// tape is a udp.Sender that keeps all.
type tape [][]byte

func (t *tape) Send(_ netip.AddrPort, data []byte) { *t = append(*t, slices.Clone(data)) }

func TestALinkBelievesNothingThatIsForgedRepeatedOrOfAnEarlierLife(t *testing.T) {
	topology, edge := pairAt(t, 3)
	authority, err := pki.NewAuthority(rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	var sent tape
	var now mono.Time
	credentials, _ := authority.Issue(edge) // its randomness never fails
	others, _ := authority.Issue(edge)
	end := func(member int, c *pki.Credentials, life uint64) *link {
		return new(newLink(Config{Self: edge.Shard().Node(member), Credentials: c, Out: &sent}, life))
	}
	say := func(from, to *link) (result arrival) {
		now, sent = now.Add(beatEvery), nil
		from.beat(now, topology, &status{}, beatEvery)
		for _, datagram := range sent {
			_, a := to.open(now, topology, slices.Clone(datagram))
			result = max(result, a)
		}
		return result
	}
	a, b := end(0, credentials, 1), end(1, credentials, 2)
	if say(a, b) != stale || say(b, a) != reborn || say(a, b) != reborn || say(a, b) != fresh {
		t.Fatal("they do not meet")
	}
	recorded := sent[0]
	replay := func(to *link) arrival {
		_, a := to.open(now, topology, slices.Clone(recorded))
		return a
	}
	if replay(b) != stale || replay(a) != forged || say(end(0, others, 3), b) != forged {
		t.Error("a repeat, a reflection or a stranger is believed")
	}
	next := end(0, credentials, 4)
	if say(b, next) != stale || say(next, b) != reborn || replay(b) != stale || replay(end(1, credentials, 5)) != stale {
		t.Error("an earlier life is believed")
	}
}

func TestAnEdgeOfOneMemberKeepsOnlyRecordsThatNobodyElseHas(t *testing.T) {
	for _, c := range []struct {
		seat
		kept bool
	}{{seat{serves: true}, true}, {seat{serves: true, terms: terms{id: 1}}, false}, {seat{terms: terms{id: 1}}, false}, {seat{}, false}} {
		var memory records.Heap
		store := records.Open(new(records.Heap))
		store.Put(records.ProxyUE, 1, nil)
		noteOrigin(store)
		c.memory = records.Open(&memory)
		c.save()
		if Single(&memory, store) != c.kept || (store.Len(records.ProxyUE) == 1) != c.kept || !Single(&memory, store) {
			t.Errorf("after %+v it has %d UEs", c.terms, store.Len(records.ProxyUE))
		}
	}
}
