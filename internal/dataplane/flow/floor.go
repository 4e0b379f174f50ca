package flow

import (
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// floor is the numbers that a flow's sender has given up. It never sends them again, so the floor
// need not bind what a later epoch carries. A former owner's false Close thus ends with its epoch.
type floor struct {
	numbers [frame.Classes]frame.Number
	under   session.Epoch
}

func (f *floor) closed(epoch session.Epoch, p *frame.Packet) bool {
	return p.Number <= f.numbers[p.Class] && epoch <= f.under
}

// Close raises the floor, as a note that was carried under that epoch asks.
func (f *floor) Close(epoch session.Epoch, m *frame.Close) {
	switch {
	case epoch > f.under:
		f.numbers, f.under = m.Floors, epoch
	case epoch == f.under:
		for class, number := range m.Floors {
			f.numbers[class] = max(f.numbers[class], number)
		}
	}
}
