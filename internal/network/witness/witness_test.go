package witness

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/network/pki"
)

// last is a udp.Sender that keeps one datagram.
type last struct {
	to       netip.AddrPort
	datagram []byte
}

func (l *last) Send(to netip.AddrPort, data []byte) { *l = last{to, slices.Clone(data)} }

// bench is the witness of a plane, which has a pair. Another plane has one too.
type bench struct {
	*testing.T
	topology       *federation.Topology
	authority      *pki.Authority
	edge, stranger session.NodeID
	witness        *Witness
	answers        last
	now            mono.Time
	from           netip.AddrPort // of the questions
}

func newBench(t *testing.T) *bench {
	b := &bench{T: t, now: mono.Time(time.Hour)}
	file := federationtest.Small().Clone()
	b.edge, b.stranger = federationtest.AddEdge(&file, federationtest.Plane.Core(), 1), federationtest.AddEdge(&file, federationtest.Other.Core(), 2)
	federationtest.AddMirror(&file, b.edge)
	var err error
	if b.topology, err = federation.New(file); err != nil {
		t.Fatal(err)
	}
	if b.authority, err = pki.NewAuthority(rand.NewChaCha8([32]byte{})); err != nil {
		t.Fatal(err)
	}
	b.witness = New(b.issue(federationtest.Plane), 7, &b.answers, nil)
	return b
}

func (b *bench) issue(id session.NodeID) *pki.Credentials {
	c, err := b.authority.Issue(id)
	if err != nil {
		b.Fatal(err)
	}
	return c
}

// ask returns nil if no answer comes, once the two have had each other's certificates.
func (b *bench) ask(k *Keys, q Question) (a *Answer) {
	for range 2 {
		var question last
		b.now, b.answers.datagram, a = b.now.Add(verifyEvery), nil, new(Answer)
		k.Send(&question, b.topology, federationtest.Plane, &q)
		b.witness.Receive(b.now, b.topology, udp.Datagram{From: b.from, Data: question.datagram})
		if _, read := k.Open(b.now, b.topology, b.answers.datagram, func(session.NodeID) bool { return true }, a); read {
			return a
		}
	}
	return nil
}

func (b *bench) members() (first, second *Keys) {
	c := b.issue(b.edge)
	return &Keys{Self: b.edge, Credentials: c}, &Keys{Self: b.topology.Partner(b.edge), Credentials: c}
}

func TestAPairingGoesToItsFirstClaimantOrToNobody(t *testing.T) {
	b := newBench(t)
	first, second := b.members()
	mark := b.ask(first, Question{}).Present
	verdict := func(k *Keys, id PairingID, m Mark) Verdict { return b.ask(k, Question{Claim: id, Mark: m}).Verdict }
	if got := []Verdict{verdict(second, 1, mark), verdict(first, 1, mark), verdict(second, 1, mark), verdict(first, 2, Mark{Life: 8})}; !slices.Equal(got, []Verdict{Won, Lost, Won, Undecided}) {
		t.Errorf("the verdicts are %v", got)
	}
	for id := range PairingID(remembered) {
		verdict(second, 10+id, b.ask(second, Question{}).Present)
	}
	if got := verdict(first, 1, mark); got != Undecided {
		t.Errorf("a pairing that it has forgotten is %v", got)
	}
}

func TestOnlyAMemberInServiceIsAnswered(t *testing.T) {
	b := newBench(t)
	member, _ := b.members()
	stolen := *member.Credentials
	stolen.MeshKey = b.issue(b.edge).MeshKey
	outsider := *member.Credentials
	outsider.MemberKey[0]++
	for who, k := range map[string]*Keys{
		"another core's edge":            {Self: b.stranger, Credentials: b.issue(b.stranger)},
		"another edge under this name":   {Self: b.edge, Credentials: b.issue(b.stranger)},
		"one with only the certificate":  {Self: b.edge, Credentials: &stolen},
		"one with no key of any members": {Self: b.edge, Credentials: &outsider},
	} {
		if b.ask(k, Question{Claim: 1, Mark: Mark{Life: 7}}) != nil || len(b.witness.edges) > 0 {
			t.Errorf("%s is heard", who)
		}
	}
	if b.ask(member, Question{}) == nil {
		t.Fatal("the member is not heard")
	}
	_, second := b.members()
	file := b.topology.Clone()
	file.Cores[b.edge.Core()-1].Shards[0].Nodes[1].Retire = true
	var err error
	if b.topology, err = federation.New(file); err != nil || b.ask(second, Question{Begins: true}) != nil {
		t.Errorf("a member that is retired is heard, or: %v", err)
	}
	b.topology = b.topology.WithRevoked([]federation.Credential{{Node: b.topology.NodeName(b.edge), Serial: 1, Revoked: true}})
	if b.ask(member, Question{}) != nil {
		t.Error("it is heard once it is revoked")
	}
}

// Bug 4036.
func TestAProcessThatTheFileHasLeftBehindIsToldSoWhereItIs(t *testing.T) {
	for name, change := range map[string]func(*federation.Node){
		"moved":   func(n *federation.Node) { n.Address = netip.AddrPortFrom(n.Address.Addr(), 9) },
		"retired": func(n *federation.Node) { n.Retire = true },
	} {
		b := newBench(t)
		first, second := b.members()
		serving := func(k *Keys) Question {
			return Question{Alone: true, Serves: true, Rank: Rank{Tenure: 5}, Address: b.topology.Node(k.Self).Reached(), Revision: b.topology.Revision}
		}
		old := serving(second)
		if b.from = b.topology.Node(second.Self).Address; b.ask(second, old).LeftBehind {
			t.Fatal("it is left behind in its place")
		}
		file := b.topology.Clone()
		file.Revision++
		change(&file.Cores[b.edge.Core()-1].Shards[0].Nodes[1])
		var err error
		if b.topology, err = federation.New(file); err != nil {
			t.Fatal(err)
		}
		old.Claim, old.Mark = 1, Mark{Life: 7}
		if a := b.ask(second, old); a == nil || !a.LeftBehind || a.Superseded || a.Verdict != Undecided || b.answers.to != b.from {
			t.Errorf("%s, with no successor, it is told %+v at %v", name, a, b.answers.to)
		}
		b.ask(first, serving(first))
		if a := b.ask(&Keys{Self: second.Self, Credentials: second.Credentials}, old); a == nil || !a.Superseded || b.answers.to != b.from {
			t.Errorf("%s, and started again beside a successor, it is told %+v at %v", name, a, b.answers.to)
		}
	}
}

// memory is a Memory of a fixed size.
type memory []byte

func (m memory) Bytes() []byte { return m }
func (m memory) Grow() bool    { return false }

// Bug 4132.
func TestAWitnessHasItsLastProcesssDecisionsOrElseANewLife(t *testing.T) {
	for name, c := range map[string]struct {
		bytes int
		torn  bool
		want  Verdict
	}{"whole": {100, false, Lost}, "torn": {100, true, Undecided}, "with no room": {12, false, Undecided}} {
		b, kept := newBench(t), make(memory, c.bytes)
		credentials := b.issue(federationtest.Plane)
		first, second := b.members()
		b.witness = New(credentials, 7, &b.answers, func() Memory { return kept })
		claim := Question{Claim: 1, Mark: b.ask(first, Question{}).Present}
		if b.ask(second, claim); c.torn {
			kept[bodyAt+3]++
		}
		b.witness = New(credentials, 8, &b.answers, func() Memory { return kept })
		if got := b.ask(first, claim).Verdict; got != c.want {
			t.Errorf("with a memory that is %s, the verdict is %v", name, got)
		}
	}
}

func TestLeaveToBeginGoesToOneMember(t *testing.T) {
	b := newBench(t)
	first, second := b.members()
	began := b.now
	for !b.ask(second, Question{Begins: true}).MayBegin {
	}
	if waited := b.now.Sub(began); waited < Quiet || waited > Quiet+4*verifyEvery {
		t.Errorf("the second has leave after %v", waited)
	}
	if b.ask(first, Question{Begins: true}).MayBegin {
		t.Error("the first has leave too, though the second may not have heard of its own")
	}
}
