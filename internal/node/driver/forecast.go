package driver

import (
	"fmt"
	"time"

	"baton/internal/base/wire"
	"baton/internal/dataplane/admission"
	"baton/internal/network/mesh"
	"baton/internal/protocol/admin"
)

// forecast tells the targets of this shard's coming moves how many calls to expect, and adds the shard's own outlook to a status.
// Only a leader follows the coverage plan.
func (l *PacketLoop) forecast(st *admin.NodeStatus) {
	word, p, t := l.control.word.Load(), &l.places, l.path.Topology()
	if word == nil || !word.leads {
		return
	}
	due := l.now >= p.forecastAt
	if due {
		p.forecastAt = l.now.Add(admission.ForecastEvery)
	}
	var leaving []admission.Move
	for _, d := range word.departures {
		m := admission.Move{Calls: int(d.Share*float64(p.book.ShardCalls()) + 0.5), OpensIn: d.OpensIn}
		leaving = append(leaving, m)
		if !due || m.Calls == 0 || m.OpensIn == 0 {
			continue
		}
		for replica := range t.Replicas(d.To) {
			l.mesh.Send(l.now, d.To.Node(replica), mesh.Bulk, wire.Append([]byte{formatMove}, &m))
		}
	}
	o := p.book.Outlook(l.now, leaving)
	st.Admission = &admin.Admission{Calls: o.Calls, Expected: o.Peak}
	if o.Budget != admission.Unlimited {
		st.Admission.Budget = o.Budget
	}
	if o.Overfull() {
		text := fmt.Sprintf("a move in %v will bring it to about %d calls, and it has room for %d", o.OverIn.Round(time.Second), o.Peak, o.Budget)
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.MoveWillNotFit, Text: text})
	}
}
