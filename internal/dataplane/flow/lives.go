package flow

import "baton/internal/protocol/frame"

// Lives lets a receiver forget flows, and still never take a packet twice.
//
// It takes a packet of any flow that it remembers. But it begins a flow only under a life that is later than that
// of every flow which it has forgotten. So a late copy cannot begin its flow again, however late it is.
type Lives struct{ forgotten frame.Life }

// Begins reports whether the receiver, which is now current, may begin a flow with that stamp.
func (l *Lives) Begins(stamp, current frame.Incarnation) bool {
	return stamp.SameReceiver(current) && l.forgotten < stamp.Life() && stamp.Life() <= current.Life()
}

// Forgot reports whether the receiver will never again begin a flow with that stamp of its own.
func (l *Lives) Forgot(stamp, current frame.Incarnation) bool {
	return stamp.SameReceiver(current) && stamp.Life() <= l.forgotten
}

// Forget reports whether the receiver may forget a flow with that stamp, and if so takes it that it does.
// It must keep those of its current life, or it would have none left to offer.
func (l *Lives) Forget(stamp, current frame.Incarnation) bool {
	if stamp.Life() >= current.Life() {
		return false
	}
	l.forgotten = max(l.forgotten, stamp.Life())
	return true
}

// ForgetBefore takes it that the receiver forgets every flow of a life before that one.
func (l *Lives) ForgetBefore(stamp frame.Incarnation) { l.forgotten = max(l.forgotten, stamp.Life()-1) }
