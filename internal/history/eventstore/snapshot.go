package eventstore

import "baton/internal/history/event"

// windowStep is how many sums OpenWindow copies between two pauses. That takes about 10 ms.
const windowStep = 100_000

// OpenWindow returns the open window for a snapshot, or nil while the disk has not opened. No log entry may be applied until it returns.
func (b *buffer) OpenWindow(pause func()) *event.OpenWindow {
	b.mu.Lock()
	w, open, resumed, count := b.window, b.window.export(), b.resumed, b.window.count
	b.mu.Unlock()
	if !resumed {
		return nil
	}
	open.Used = make([]event.Event, 0, count)
	pauseAt := windowStep
	for bucket := range uint16(buckets) {
		b.mu.Lock()
		open.Used = w.appendUsed(open.Used, bucket)
		b.mu.Unlock()
		if len(open.Used) >= pauseAt {
			pauseAt += windowStep
			pause()
		}
	}
	return &open
}

// TakeWindow follows the BeginEntry of a snapshot. Its window replaces one that lacks records, and the log then adds the rest.
func (b *buffer) TakeWindow(open *event.OpenWindow) {
	if open.Partial {
		return
	}
	whole := windowOf(open)
	take := func() {
		if b.window.partial && b.window.number == whole.number {
			b.window = whole
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.resumed {
		b.postpone(take)
		return
	}
	take()
}
