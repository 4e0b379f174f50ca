package host

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

func TestOnlyALoopWhosePacketsKeepCrowdingOutOtherWorkIsPressed(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		packets, rest, pause     time.Duration // of each turn, and in the packets of one
		workWaits, lags, pressed bool
	}{
		"a storm that fits":              {packets: 2 * ms, rest: ms, workWaits: true},
		"signalling that lags behind it": {packets: ms, rest: ms, workWaits: true, lags: true, pressed: true},
		"signalling that lags by itself": {packets: ms, rest: 9 * ms, workWaits: true, lags: true},
		"packets alone":                  {packets: 9 * ms, rest: ms},
		"one pause of a second":          {packets: ms / 10, rest: ms, pause: time.Second, workWaits: true},
		"signalling with little time":    {packets: 9 * ms, rest: ms, workWaits: true, pressed: true},
		"turns that are all long":        {packets: 120 * ms, rest: 10 * ms, workWaits: true, pressed: true}, // bug 1500
	} {
		now, pressed := mono.Time(time.Hour), false
		p := pressure{since: now}
		for turn := range 1000 {
			ended := now.Add(c.packets)
			if turn == 500 {
				ended = ended.Add(c.pause)
			}
			pressed = p.note(now, ended, c.workWaits) || pressed
			now = ended.Add(c.rest)
			p.signalled(ended, now, c.lags, 0)
		}
		if pressed != c.pressed {
			t.Errorf("%s: pressed is %v", name, pressed)
		}
	}
}

// share plays a loop for 10 s. Each turn's packets are those that came during the last, and signalling always has more to do.
func share(packetsPercent, piece, waited time.Duration) (signalled, worstBacklog time.Duration) {
	var p pressure
	var backlog time.Duration
	for now := mono.Time(0); now.Sub(0) < 10*time.Second; {
		began, packets := now, min(backlog, 2*packetsFor)
		now = now.Add(packets)
		first := now
		for more := packets < yieldAfter || p.owesSignalling(now); more; more = packets >= yieldAfter && p.signalsOn(first, now) {
			p.signalled(now, now.Add(piece), true, waited)
			now, signalled = now.Add(piece), signalled+piece
		}
		backlog += now.Sub(began)*packetsPercent/100 - packets
		worstBacklog = max(worstBacklog, backlog)
	}
	return signalled, worstBacklog
}

func TestSignallingNeitherStarvesPacketsNorIsStarved(t *testing.T) {
	for _, percent := range []time.Duration{50, 70, 80, 120} { // of the loop that packets need
		signalled, worst := share(percent, 3*time.Millisecond, 0)
		if signalled < time.Second || percent < 100 && worst > 10*time.Millisecond {
			t.Errorf("with packets at %d%%, %v of them wait, and signalling has %v in 10 s", percent, worst, signalled)
		}
	}
}

// Bug 2571. A starved loop's pieces are ten times as long.
func TestSignallingsShareGrowsWithItsWait(t *testing.T) {
	const ms = time.Millisecond
	for _, piece := range []time.Duration{2 * ms, 20 * ms} {
		for waited, wanted := range map[time.Duration]time.Duration{0: 1200 * ms, 500 * ms: 2500 * ms, time.Second: 5 * time.Second, time.Minute: 7500 * ms} {
			if signalled, _ := share(400, piece, waited); signalled < wanted*85/100 || signalled > wanted*11/10 {
				t.Errorf("pieces of %v that have waited %v have %v in 10 s, and not %v", piece, waited, signalled, wanted)
			}
		}
	}
}

// Bug 3383. A pause is not counted against signalling's share, so one that came after every few pieces left it always owed.
func TestSignallingEndsItsTurnThoughItKeepsBeingPaused(t *testing.T) {
	var p pressure
	first := mono.Time(time.Hour)
	now := first
	for piece := 0; piece < 1000 && p.signalsOn(first, now); piece++ {
		began := now
		if now = now.Add(time.Millisecond); piece%8 == 7 {
			now = now.Add(15 * time.Millisecond)
		}
		p.signalled(began, now, true, time.Minute)
	}
	if lasted := now.Sub(first); lasted > 50*time.Millisecond {
		t.Errorf("its packets have waited %v to leave", lasted)
	}
}

const partDatagrams = 256

type batches struct {
	sizes  []int
	readAt mono.Time
}

func (b *batches) ReadAt() mono.Time { return b.readAt }

func (b *batches) Read(_, _ mono.Time) []udp.Datagram {
	size := b.sizes[0]
	b.sizes = b.sizes[1:]
	return slices.Repeat([]udp.Datagram{{Data: make([]byte, partBytes/partDatagrams)}}, size)
}

func TestALargeBatchIsTakenInPartsThatAge(t *testing.T) {
	socket := &batches{sizes: []int{2*partDatagrams + 1, 3}}
	in := intake{socket: socket}
	for i, size := range []int{partDatagrams, partDatagrams, 1, 3} {
		part, since := in.Read(0, 0), time.Duration(i)*time.Second
		in.age(socket.readAt.Add(since), part)
		if len(part) != size || part[0].Waited != since || in.wasFull != (i < 3) {
			t.Errorf("part %d has %d datagrams that have waited %v, and wasFull is %v", i, len(part), part[0].Waited, in.wasFull)
		}
	}
}

func TestALoopThatHasBeenPausedDropsWhatHasWaited(t *testing.T) {
	if patience := new(pressure).patience(mono.Time(time.Hour)); patience < 300*time.Millisecond || patience >= 2*time.Second {
		t.Errorf("a loop with time to spare carries packets that have waited %v", patience)
	}
}

// Packets arrive half as fast as the loop can drop them, and each turn's signalling takes 10 ms.
func TestALoopThatIsFarBehindReachesFreshPackets(t *testing.T) { // bug 2574
	const signalling = 10 * time.Millisecond
	waited := 2 * time.Second
	for range 500 {
		visit := new(pressure).visitFor(1, []udp.Datagram{{Waited: waited}})
		waited += signalling + visit - 2*visit
	}
	if waited > 3*staleAfter {
		t.Errorf("its packets still wait %v", waited)
	}
}

func TestASuccessorIsImpatientOnlyWhileItCatchesUp(t *testing.T) {
	p := pressure{catchesUpUntil: mono.Time(catchUpFor)}
	if during, after := p.patience(1), p.patience(mono.Time(catchUpFor)); during >= staleAfter || after != uselessAfter {
		t.Errorf("it carries packets that have waited %v, and then %v", during, after)
	}
	late := []udp.Datagram{{Waited: staleAfter}}
	if during, after := p.visitFor(1, late), p.visitFor(mono.Time(catchUpFor), late); during <= after {
		t.Errorf("it stays at a socket for %v, and then %v", during, after)
	}
}

// Bug 3380. The loop has packets for load per cent of its time, and drops for nothing those that have waited twice its patience.
func TestAQueueThatStandsIsCutShortAndOneStallLosesNothing(t *testing.T) {
	const ms, turn = time.Millisecond, 4 * time.Millisecond
	play := func(load, stall time.Duration) (queue, lost time.Duration) {
		now := mono.Time(time.Hour)
		var p pressure
		p.queue.since = now
		for queue = stall; now < mono.Time(time.Hour+2*time.Second); now = now.Add(turn) {
			kept := min(queue, 2*staleAfter>>p.haste(now))
			p.queue.note(now, queue, false)
			queue, lost = max(kept+turn-turn*100/load, 0), lost+queue-kept
		}
		return queue, lost
	}
	if queue, _ := play(150, 0); queue > 25*ms {
		t.Errorf("an overloaded loop's packets wait %v", queue)
	}
	if _, lost := play(65, 100*ms); lost > 0 {
		t.Errorf("a stall of 100 ms has cost %v of packets", lost)
	}
}
