package flow

import (
	"time"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// ForgetAfter is how long a later session on an address must have outlived an earlier one, before a receiver forgets that one's flows.
const ForgetAfter = time.Hour

// Verdict is what a receiver makes of a packet.
type Verdict uint8

// The verdicts.
const (
	First  Verdict = iota
	Copy           // its number has been taken or closed, or is too old to tell
	Fenced         // it was carried under an epoch below one that has been taken
)

// Inbound is a receiver's memory of one origin's flows to one of its incarnations: its fence, and a window for each class.
type Inbound struct {
	Origin    uint64
	Receiver  frame.Incarnation
	Epoch     session.Epoch // the highest taken
	TakenAt   mono.Time
	inherited [frame.Classes]bool // that window was last moved under an epoch below Epoch
	windows   [frame.Classes]Window
	floor
}

// Window returns the window of a class.
func (in *Inbound) Window(class frame.Class) *Window {
	w := &in.windows[class]
	if class == frame.Data && w.long == nil {
		*w = NewLongWindow()
	}
	return w
}

// Began reports whether the origin has sent anything of a class.
func (in *Inbound) Began(class frame.Class) bool { return in.windows[class].high != 0 }

// Judge says whether a packet may be taken. A packet that is fenced leaves no trace,
// so that the repeat which its phone sends under the later epoch is the first copy.
func (in *Inbound) Judge(epoch session.Epoch, p *frame.Packet) Verdict {
	if epoch < in.Epoch && !flaw.On(flaw.Fencing) {
		return Fenced
	}
	if in.closed(epoch, p) {
		return Copy
	}
	if epoch > in.Epoch || in.inherited[p.Class] {
		in.forgetLeap(p)
	}
	if in.Window(p.Class).Has(p.Number) {
		return Copy
	}
	return First
}

// forgetLeap undoes the work of a former owner that stamped a number far ahead. A phone repeats
// only its last few packets, so under a later epoch it never sends one that is too old for the window.
// A copy under the window's own epoch can be of any age, and proves nothing.
func (in *Inbound) forgetLeap(p *frame.Packet) {
	if in.Window(p.Class).tooOld(p.Number) {
		in.windows[p.Class] = Window{}
	}
}

// Take records a packet that Judge called First.
func (in *Inbound) Take(now mono.Time, epoch session.Epoch, p *frame.Packet) {
	if epoch > in.Epoch {
		in.Epoch, in.inherited = epoch, [frame.Classes]bool{true, true}
	}
	in.inherited[p.Class], in.TakenAt = false, now
	in.Window(p.Class).Take(p.Number)
}

// Fences reports whether a packet in another flow from the same address is stale, given what this one has taken.
// An address has one allocator, which gives it to sessions in the order of their IDs, and a subscriber's epochs rise across its sessions.
func (in *Inbound) Fences(other *frame.Origin) bool {
	return other.Epoch < in.Epoch && (other.ID < in.Origin || other.ID == in.Origin && !flaw.On(flaw.Fencing))
}
