package udp

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/cpu"
	"baton/internal/base/memory"
	"baton/internal/base/mono"
)

const (
	// pumpEvery is how often the pump's goroutine sends and reads. A datagram waits half of that each way, on average.
	pumpEvery = 500 * time.Microsecond
	// pumpedBatch is about the most datagrams that one Read returns.
	pumpedBatch = 512
	// The goroutine stops reading while this many parcels are unread. The rest waits in the socket, which counts what it drops.
	maxUnreadParcels = 512
	// Flush waits while this many parcels have yet to be sent.
	maxUnsentParcels = 16
	countEvery       = 50 * time.Millisecond
	// parcelLasts is as long as a turn may take before its loop discards what it has queued.
	parcelLasts = 150 * time.Millisecond
)

// TimedSocket is a Socket that can be pumped.
type TimedSocket interface {
	Socket
	PriorityQueue
	// ReadAt returns the time up to which the last Read counted Datagram.Waited.
	ReadAt() mono.Time
	Counters(into map[string]uint64)
}

// Pump is a Socket whose system calls can be left to a second goroutine. They are a quarter of a busy packet loop's work.
//
// From Start until Stop, only that goroutine drives the inner socket, and datagrams are copied both ways in parcels.
// Their order is kept, also across Start and Stop. Read then returns only once the goroutine has looked at the socket,
// so a stall of either is a stall of the loop, and is never taken for the silence of its peers. See journal/pumping-the-socket.md.
type Pump struct {
	socket  TimedSocket
	prepare func()
	lasts   time.Duration // parcelLasts, but in tests
	worker  *pumpWorker   // nil while it is stopped

	unread, priority, unsent parcels
	sending                  *parcel // what has been queued since the last Flush
}

// pumpWorker is one life of the second goroutine.
type pumpWorker struct {
	stopping atomic.Bool
	stopped  chan struct{}
	looked   cpu.Bell
	counters atomic.Pointer[map[string]uint64] // the inner socket's, at most countEvery ago
}

// parcel is copies of some datagrams. Of those to be sent, From is the receiver.
type parcel struct {
	at        mono.Time // when they were read, or the first was queued
	datagrams []Datagram
	bytes     []byte
}

func (p *parcel) fits(data []byte) bool { return len(p.bytes)+len(data) <= cap(p.bytes) }

func (p *parcel) add(d Datagram) {
	start := len(p.bytes)
	p.bytes = append(p.bytes, d.Data...)
	end := len(p.bytes)
	memory.PrefetchBytes(p.bytes[end:min(2*end-start, cap(p.bytes))]) // the next one's room
	d.Data = p.bytes[start:end:end]
	p.datagrams = append(p.datagrams, d)
}

func (p *parcel) empty() { p.datagrams, p.bytes = p.datagrams[:0], p.bytes[:0] }

// parcels is one direction between the two goroutines.
type parcels struct {
	full      chan *parcel
	bytesEach int

	mu    sync.Mutex
	spare []*parcel // the last is taken first, since it is the likeliest to be in a cache

	batch []Datagram // that collect last returned
	read  []*parcel  // that it lies in
}

// post copies a batch that was read at that time into one parcel or more.
func (q *parcels) post(at mono.Time, batch []Datagram) {
	p := q.blank()
	for _, d := range batch {
		if !p.fits(d.Data) {
			p.at = at
			q.full <- p
			p = q.blank()
		}
		p.add(d)
	}
	p.at = at
	q.full <- p
}

// collect gives up the last batch, and returns the next, of about so many datagrams at most.
func (q *parcels) collect(most int) []Datagram {
	for _, p := range q.read {
		q.giveBack(p)
	}
	q.read, q.batch = q.read[:0], q.batch[:0]
	waiting := min(len(q.full), most) // before the clock is read, so that no wait is negative
	if waiting == 0 {
		return nil
	}
	for now := mono.Now(); waiting > 0 && len(q.batch) < most; waiting-- {
		p := <-q.full
		q.read = append(q.read, p)
		for _, d := range p.datagrams {
			d.Waited += now.Sub(p.at)
			q.batch = append(q.batch, d)
		}
	}
	return q.batch
}

func (q *parcels) blank() *parcel {
	q.mu.Lock()
	defer q.mu.Unlock()
	last := len(q.spare) - 1
	if last < 0 {
		return &parcel{bytes: make([]byte, 0, q.bytesEach)}
	}
	p := q.spare[last]
	q.spare = q.spare[:last]
	return p
}

func (q *parcels) giveBack(p *parcel) {
	p.empty()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.spare = append(q.spare, p)
}

// NewPump returns a Pump that is stopped. Each of its goroutines first calls prepare.
func NewPump(socket TimedSocket, prepare func()) *Pump {
	return &Pump{
		socket: socket, prepare: prepare, lasts: parcelLasts,
		unread:   parcels{full: make(chan *parcel, 2*maxUnreadParcels), bytesEach: messageBytes}, // with room for any last batch
		priority: parcels{full: make(chan *parcel, 2*maxUnreadParcels), bytesEach: messageBytes},
		unsent:   parcels{full: make(chan *parcel, maxUnsentParcels), bytesEach: sendBytes},
	}
}

// Start starts the goroutine, unless it runs. Nothing may be queued.
func (p *Pump) Start() {
	if p.worker == nil {
		p.worker = &pumpWorker{stopped: make(chan struct{})}
		p.worker.count(p.socket)
		p.sending = p.unsent.blank()
		go p.run(p.worker)
	}
}

// Stop ends the goroutine, if it runs, once that has sent what was flushed. Nothing may be queued.
func (p *Pump) Stop() {
	if w := p.worker; w != nil {
		w.stopping.Store(true)
		<-w.stopped
		p.worker, p.sending, p.unread.spare, p.unsent.spare, p.priority.spare = nil, nil, nil, nil, nil
	}
}

func (w *pumpWorker) count(socket TimedSocket) {
	counters := map[string]uint64{}
	socket.Counters(counters)
	w.counters.Store(&counters)
}

func (p *Pump) run(w *pumpWorker) {
	defer close(w.stopped)
	p.prepare()
	var countedAt mono.Time
	for !w.stopping.Load() {
		now := mono.Now()
		p.sendParcels()
		if now.Sub(countedAt) >= countEvery {
			countedAt = now
			w.count(p.socket)
		}
		p.readParcel(now.Add(pumpEvery))
		p.readPriorityParcel()
		w.looked.Ring()
	}
	p.sendParcels()
}

// sendParcels sends what has been flushed, unless the process has been stopped for parcelLasts since it was queued.
func (p *Pump) sendParcels() {
	for range len(p.unsent.full) {
		sent := <-p.unsent.full
		fresh := func() bool { return mono.Now().Sub(sent.at) < p.lasts }
		if fresh() {
			for _, d := range sent.datagrams {
				p.socket.Send(d.From, d.Data)
			}
		}
		if !fresh() {
			p.socket.Discard()
		}
		p.socket.Flush()
		p.unsent.giveBack(sent)
	}
}

// readParcel posts what has arrived by then, even if that is nothing, unless too much is unread.
func (p *Pump) readParcel(at mono.Time) {
	if len(p.unread.full) >= maxUnreadParcels {
		time.Sleep(pumpEvery)
		return
	}
	batch := p.socket.Read(at, at)
	p.unread.post(p.socket.ReadAt(), batch)
}

func (p *Pump) readPriorityParcel() {
	if len(p.priority.full) >= maxUnreadParcels {
		return
	}
	before := mono.Now() // so that a pause makes them seem older, and never younger
	if batch := p.socket.ReadPriority(); len(batch) > 0 {
		p.priority.post(before, batch)
	}
}

// ReadPriority implements PriorityQueue.
func (p *Pump) ReadPriority() []Datagram {
	if p.worker == nil && len(p.priority.full) == 0 {
		p.priority.collect(0)
		return p.socket.ReadPriority()
	}
	return p.priority.collect(pumpedBatch)
}

// Send implements Socket.
func (p *Pump) Send(to netip.AddrPort, data []byte) {
	if p.worker == nil {
		p.socket.Send(to, data)
		return
	}
	if !p.sending.fits(data) {
		p.Flush()
	}
	if len(p.sending.datagrams) == 0 {
		p.sending.at = mono.Now()
	}
	p.sending.add(Datagram{From: to, Data: data})
}

// Flush implements Socket.
func (p *Pump) Flush() {
	if p.worker == nil {
		p.socket.Flush()
	} else if len(p.sending.datagrams) > 0 {
		p.unsent.full <- p.sending
		p.sending = p.unsent.blank()
	}
}

// Discard implements Socket.
func (p *Pump) Discard() {
	if p.worker == nil {
		p.socket.Discard()
	} else {
		p.sending.empty()
	}
}

// Read implements Socket. While the goroutine runs it returns soon after notBefore, and so needs no Wake.
func (p *Pump) Read(notBefore, until mono.Time) []Datagram {
	backlog := len(p.unread.batch) >= pumpedBatch
	if p.worker == nil && len(p.unread.full) == 0 {
		p.unread.collect(0)
		if len(p.priority.full) > 0 { // the goroutine has left them, and nothing else would end the wait
			until = notBefore
		}
		return p.socket.Read(notBefore, until)
	}
	for left := notBefore.Sub(mono.Now()); left > 0 && !backlog; left = notBefore.Sub(mono.Now()) {
		rawPoll(nil, left)
	}
	cpu.Stay()
	for len(p.unread.full) == 0 {
		p.worker.looked.Wait(holdFor)
	}
	return p.unread.collect(pumpedBatch)
}

// Counters adds the inner socket's counters.
func (p *Pump) Counters(into map[string]uint64) {
	if p.worker == nil {
		p.socket.Counters(into)
		return
	}
	for name, n := range *p.worker.counters.Load() {
		into[name] += n
	}
}

// Wake implements Socket.
func (p *Pump) Wake() { p.socket.Wake() }

// Close implements Socket.
func (p *Pump) Close() error {
	p.Stop()
	return p.socket.Close()
}
