package driver

import (
	"sync/atomic"

	"baton/internal/protocol/admin"
)

// figures is the part of a status that a loop or a slice last published. Any goroutine may read it.
type figures struct {
	atomic.Pointer[admin.NodeStatus]
}

func (f *figures) addTo(st *admin.NodeStatus) {
	part := f.Load()
	if part == nil {
		return
	}
	st.Links, st.ReplicasUp = append(st.Links, part.Links...), append(st.ReplicasUp, part.ReplicasUp...)
	for name, n := range part.Counters {
		st.Counters[name] += n
	}
}

// describe adds the figures of all the loops and slices to a status.
func (d *Driver) describe(st *admin.NodeStatus) {
	d.governor.Counters(st.Counters)
	if level := d.governor.Level(); level != 0 {
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.Overloaded, Text: "it is short of processor time, and sheds " + level.String()})
	}
	d.Packets.figures.addTo(st)
	for _, f := range d.Forwarders {
		f.figures.addTo(st)
	}
	for _, s := range d.slices {
		s.figures.addTo(st)
	}
}
