package replica

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"baton/internal/base/chunk"
	"baton/internal/base/mono"
)

const peerLife = 7

func samples(to life) (all [][]byte) {
	entries := []*pb.Entry{raftEntry(Entry{Position: Position{3, 2}, Data: []byte("entry")}), raftEntry(Entry{Position: Position{4, 2}, Voters: 0b011})}
	bodies := []body{
		&hello{nonce: 1, echo: 2}, &pulse{term: 2, sent: 1, echo: 1, index: 1}, &query{round: 1}, &answer{round: 1, term: 2, last: Position{3, 2}},
		&fetch{1, Position{1, 2}, Position{2, 2}}, &fetched{after: Position{2, 2}, entries: entries},
		&pledge{Position{4, 2}, pledgeAsk, 1}, &pledge{Position{4, 2}, pledgeGive, 1}, &pledge{Position{4, 2}, pledgeRelease, 1},
		&pull{1, 0}, &piece{pull{1, 0}, 1, Position{9, 2}, []fragment{{[]byte("chunk"), 0}}},
		&pulse{term: 3, raft: &pb.Message{Type: pb.MsgApp.Enum(), Term: new(uint64(3)), Index: new(uint64(2)), LogTerm: new(uint64(2)), Entries: entries}},
	}
	for kind := range pb.MsgForgetLeader {
		for term := range uint64(4) {
			bodies = append(bodies, &pulse{term: term, sent: 1, raft: &pb.Message{Type: &kind, Term: &term, Index: &term, LogTerm: &term, Commit: &term}})
		}
	}
	for _, b := range bodies {
		all = append(all, encode(envelope{peerLife, to, b}, 0))
	}
	return all
}

func TestUnknownVersionIsNamed(t *testing.T) {
	if _, err := decode([]byte{9, 1, 1, 1, 1, 1}); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Errorf("got %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, msg := range samples(1) {
		f.Add(msg)
	}
	f.Fuzz(func(t *testing.T, msg []byte) {
		e, err := decode(msg)
		if err != nil {
			return
		}
		first := encode(e, 0)
		if e, err = decode(first); err != nil || !bytes.Equal(first, encode(e, 0)) {
			t.Errorf("%x does not survive a round trip: %v", first, err)
		}
	})
}

// sink is a Machine, Network and Disk that keeps only the IDs of writes.
type sink struct{ written []uint64 }

func (*sink) Apply(uint64, []byte)           {}
func (*sink) Snapshot(func()) []*chunk.Chunk { return nil }
func (*sink) Shelve(*chunk.Chunk)            {}
func (*sink) Restore([]*chunk.Chunk) error   { return nil }
func (*sink) Send(int, bool, []byte)         {}
func (s *sink) Write(w Write)                { s.written = append(s.written, w.ID) }

// A leader that has restarted may be sent the rejection of entries that only its previous life had.
func TestLateRejectionIsNotMalformed(t *testing.T) {
	var s sink
	saved := Saved{State: State{Term: 1, Base: Position{1, 1}, Last: 1}}
	r, err := New(0, Config{Count: 3, Rand: rand.NewChaCha8([32]byte{})}, saved, &s, &s, &s)
	if err != nil {
		t.Fatal(err)
	}
	r.startRaft(0)
	for want, reject := range []bool{true, false} {
		r.receiveRaft(0, 1, &pb.Message{Type: pb.MsgAppResp.Enum(), Term: new(uint64(1)), Index: new(uint64(2)), Reject: &reject})
		if r.counts.malformed != uint64(want) {
			t.Errorf("reject=%v: %d messages counted as malformed", reject, r.counts.malformed)
		}
	}
}

// FuzzReceive checks that no three messages from a recognised peer crash a
// follower, a pre-candidate, a candidate or a leader.
func FuzzReceive(f *testing.F) {
	const ownLife = 1
	all := samples(ownLife)
	for i, msg := range all {
		for stage := range uint8(4) {
			f.Add(stage, msg, all[(i+1)%len(all)], all[i*7%len(all)])
		}
	}
	f.Fuzz(func(t *testing.T, stage uint8, a, b, c []byte) {
		var s sink
		var now mono.Time
		saved := Saved{State: State{Term: 1, Base: Position{1, 1}, Last: 1}}
		r, err := New(now, Config{Count: 3, Rand: rand.NewChaCha8([32]byte{})}, saved, &s, &s, &s)
		if err != nil {
			t.Fatal(err)
		}
		r.life, r.peers[1].life = ownLife, peerLife
		r.startRaft(now)
		turn := func(msg []byte) {
			now = now.Add(60 * time.Millisecond)
			r.Receive(now, 1, slices.Clone(msg))
			for _, id := range s.written {
				r.Written(now, id)
			}
			if _, err := r.Flush(now); err != nil {
				t.Fatal(err)
			}
		}
		if stage%4 > 0 {
			r.election.campaignAt = now
			turn(nil)
		}
		for _, kind := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp}[:max(stage%4, 1)-1] {
			turn(encode(envelope{peerLife, ownLife, &pulse{raft: &pb.Message{Type: &kind, Term: new(uint64(2))}}}, 0))
		}
		if led := r.Status(now).Leader == 0; led != (stage%4 == 3) {
			t.Fatalf("stage %d: leader=%v", stage%4, led)
		}
		for _, msg := range [][]byte{a, b, c, nil, nil} {
			turn(msg)
		}
	})
}
