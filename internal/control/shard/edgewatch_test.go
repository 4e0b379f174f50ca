package shard

import (
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// stops is a packet path that keeps what it is told of edges.
type stops struct {
	*member
	told []peer.EdgeSilent
}

func (s *stops) Tell(_ session.ID, m wire.Coder) {
	if silent, is := m.(*peer.EdgeSilent); is {
		s.told = append(s.told, *silent)
	}
}

// Bug 2870.
func TestAnEdgesStopIsNotMadeLongerByItsLeadersPause(t *testing.T) {
	const unheard = 800 * time.Millisecond
	for _, stopped := range []time.Duration{80 * time.Millisecond, 600 * time.Millisecond} {
		file := federationtest.File(1<<10, oneOnGround, oneInOrbit)
		edge := federationtest.AddEdge(&file, federationtest.Plane.Core(), 1)
		w := newWorldOf(t, 1, file)
		leader := w.leader(federationtest.Plane.Shard())
		path := &stops{member: leader}
		leader.cfg.Edge = path
		beats := func(from, until, apart time.Duration) {
			for ranFor := from; ranFor < until; ranFor += peer.EdgeAliveEvery {
				leader.Receive(edge, peer.EdgeMessage(&peer.EdgeAlive{For: ranFor}))
				w.run(apart)
			}
		}
		beats(time.Hour, time.Hour+time.Second, peer.EdgeAliveEvery)
		path.told = nil
		w.now = w.now.Add(unheard) // the leader is paused
		w.run(step)
		beats(0, unheard-stopped, 0)
		beats(unheard-stopped, 2*time.Second, peer.EdgeAliveEvery)

		if stopped < session.DropsAfter && len(path.told) > 0 {
			t.Errorf("a stop of %v is reported as %+v", stopped, path.told)
		}
		if stopped > session.DropsAfter && (len(path.told) != 1 || !path.told[0].Stopped || (path.told[0].Length-stopped).Abs() > 2*peer.EdgeAliveEvery) {
			t.Errorf("a stop of %v is reported as %+v", stopped, path.told)
		}
	}
}
