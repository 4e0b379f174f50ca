package crowd

import (
	"context"
	"encoding/json"
	"io"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/checksum"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/history"
)

const storm = `
federation: {ground: 1, planes: 2}
phones:
  - {name: all, count: 200, at: plane-1, calls: 10%, local_calls: 2%, data: 20%, prepaid: 30%, silent: 5%}
run_for: 11s
events:
  - {at: 3s, move: {from: plane-1, to: plane-2, window: 4s}}
`

// caller returns a phone that is in a call with a far end.
func (s *stage) caller() phone.Index {
	i := slices.IndexFunc(s.crowd.streams, func(st stream) bool { return st.from == history.Nobody })
	return phone.Index(s.crowd.streams[i].to)
}

func TestAStormIsMeasured(t *testing.T) {
	s := newStage(t, storm)
	s.begin()
	r := s.end()
	if !r.Passed || r.Handovers != (check.Handovers{Due: 190, Completed: 190}) || r.Calls.Count != 22 || r.Calls.Dropped != 0 {
		t.Fatalf("%+v", r)
	}
	// The toy holds packets back for 8 ms, and a local call's phones move at different times.
	if r.VoiceGapMs.Count != 24 || r.VoiceGapMs.Max < 4 || r.VoiceGapMs.Max > 8 || r.InterruptionMs.P50 != 8 || r.Calls.LongestSilenceMs != r.VoiceGapMs.Max+20 {
		t.Errorf("gap %+v, interruption %+v, calls %+v", r.VoiceGapMs, r.InterruptionMs, r.Calls)
	}
	if want := uint64(44 * 50 * 11); r.Frames.Sent < want || r.Frames.Sent > want+44*5 || r.Frames.Lost != 0 || r.VoiceDelayMs.Count != r.Frames.Sent {
		t.Errorf("frames %+v, want about %d", r.Frames, want)
	}
	if r.VoiceDelayMs.P50 < 30 || r.VoiceDelayMs.P50 > 31.1 || r.GeneratorLagMs.Max > 1 {
		t.Errorf("delay %+v, lag %+v", r.VoiceDelayMs, r.GeneratorLagMs)
	}
	if u := r.Usage; u.Acknowledged < 190 || u.Acknowledged > 230 || u.Billed != u.Acknowledged || u.MeteredBytes != u.SentBytes || u.DeliveredBytes != u.SentBytes {
		t.Errorf("usage %+v", u)
	}
	if got := s.crowd.report().Storms; !slices.Equal(got, []Storm{{0, 190, 190}}) {
		t.Errorf("the runner is told %+v", got)
	}
	var up, down uint64
	for _, h := range s.crowd.handsets {
		up, down = up+h.up.sent.data, down+h.down.sent.data
	}
	if perS := float64(up) / 96 / 11 / 40; perS < 0.8 || perS > 1.2 || down < 2*up {
		t.Errorf("%d bytes of data went up and %d down", up, down)
	}
}

// The record leaves most frames out. The gaps must be those that every frame's time would give.
func TestGapsAreExact(t *testing.T) {
	for _, lateBy := range []time.Duration{-1500, -990, 500, 990, 1500} {
		s := newStage(t, storm)
		s.begin()
		p := s.caller()
		left := s.crowd.start.Add(3*time.Second + time.Duration(p)*toyTurn)
		var lost bool
		s.meddle = func(to phone.Index, ip []byte) int {
			if to == p && ip[1] == expedited && !lost && s.now > left.Add((lateBy-20)*time.Millisecond) {
				lost = true
				return 0
			}
			return 1
		}
		r := s.end()
		if inWindow := lateBy.Abs() < 1000; (r.VoiceGapMs.Max == 20) != inWindow || r.Calls.LongestSilenceMs != 40 || r.Frames.Lost != 1 {
			t.Errorf("a frame lost %d ms from a handover: gap %+v, calls %+v, frames %+v", lateBy, r.VoiceGapMs, r.Calls, r.Frames)
		}
	}
}

func TestASlowHandoverDropsCalls(t *testing.T) {
	s := newStage(t, storm)
	s.pause = 2 * time.Second
	s.begin()
	r := s.end()
	if r.Calls.Dropped != 22 || r.VoiceGapMs.P50 < 1980 || r.Frames.Late == 0 || r.Frames.Late != r.Frames.Lost || r.VoiceDelayMs.Max > 400 {
		t.Errorf("calls %+v, gap %+v, frames %+v, delay %+v", r.Calls, r.VoiceGapMs, r.Frames, r.VoiceDelayMs)
	}
}

func TestACallThatNeverComesBack(t *testing.T) {
	s := newStage(t, storm)
	s.begin()
	s.runFor(8 * time.Second)
	p := s.caller()
	s.meddle = func(to phone.Index, _ []byte) int {
		if to == p {
			return 0
		}
		return 2
	}
	r := s.end()
	if r.Calls.Dropped != 1 || r.Calls.LongestSilenceMs < 3000 || r.Calls.LongestSilenceMs > 3020 || r.Frames.Duplicated < 23*150 {
		t.Errorf("calls %+v, frames %+v", r.Calls, r.Frames)
	}
}

func TestCopiesCountOnceAndLostDataIsCounted(t *testing.T) {
	s := newStage(t, storm)
	s.begin()
	var lost, doubled uint64
	s.meddle = func(_ phone.Index, ip []byte) int {
		switch {
		case ip[1] == expedited:
		case lost < 5:
			lost++
			return 0
		default:
			doubled++
		}
		return 2
	}
	r := s.end()
	if r.Data != (check.Data{Sent: r.DataDelayMs.Count + lost, Lost: lost, Duplicated: doubled}) || doubled < 300 || r.DataDelayMs.P50 < 30 || r.DataDelayMs.P50 > 31.1 {
		t.Errorf("data %+v with delays %+v; %d were lost and %d doubled", r.Data, r.DataDelayMs, lost, doubled)
	}
	// The toy bills what it loses.
	if u := r.Usage; u.UnmeteredBytes != 0 || u.UndeliveredBytes < 100*lost || u.UndeliveredBytes > 1300*lost || r.Promises.UsageExactlyOnce.Violations == 0 {
		t.Errorf("usage %+v, %+v", u, r.Promises.UsageExactlyOnce)
	}
}

func TestFramesThatAHandoverHeldBackAreDelayed(t *testing.T) {
	for pause, each := range map[time.Duration]uint64{50 * time.Millisecond: 0, 161 * time.Millisecond: 5} {
		s := newStage(t, strings.Replace(storm, "local_calls: 2%, ", "", 1))
		s.pause = pause
		s.begin()
		r := s.end()
		// The toy's turns can tip a few frames more over the line.
		if want := 2 * r.Calls.Count * each; r.Frames.Delayed < want || r.Frames.Delayed > want+want/20 || r.Frames.Lost != 0 || r.Calls.SilenceMs.Count != 20 || r.Calls.SilenceMs.P50 < float64(pause.Milliseconds()) {
			t.Errorf("with a pause of %v: frames %+v, calls %+v", pause, r.Frames, r.Calls)
		}
	}
}

func TestOnePacketUnderAnOldEpochIsNoticed(t *testing.T) {
	s := newStage(t, storm)
	s.begin()
	s.runFor(5 * time.Second)
	s.farEnds = func(now mono.Time, carried session.Epoch, ip []byte) {
		if ip[1] == expedited {
			s.farEnds, carried = s.crowd.gateway.farEnds(0), carried-1
		}
		s.crowd.gateway.farEnds(0)(now, carried, ip)
	}
	if p := s.end().Promises.StaleRejected; p.Violations != 1 {
		t.Errorf("%+v", p)
	}
}

func TestDamagedPacketsAreNoticed(t *testing.T) {
	rewrite := func(change func(*packet)) func([]byte) {
		return func(ip []byte) {
			var p packet
			p.read(ip)
			change(&p)
			copy(ip, newStationery().write(&p))
		}
	}
	for want, damage := range map[string]func([]byte){
		"corrupt":       func(ip []byte) { ip[len(ip)-1] ^= 1 },
		"wrong_phone":   rewrite(func(p *packet) { p.to++ }),
		"wrong_address": rewrite(func(p *packet) { p.destination++ }),
	} {
		s := newStage(t, storm)
		s.begin()
		done := false
		s.meddle = func(_ phone.Index, ip []byte) int {
			if !done {
				damage(ip)
			}
			done = true
			return 1
		}
		if p := s.end().Promises.IdentityAndAddress; p.Violations != 1 || !strings.Contains(p.Examples[0], want) {
			t.Errorf("%s: %+v", want, p)
		}
	}
}

func TestABarEndsACallAndIsProbed(t *testing.T) {
	for _, holds := range []bool{true, false} {
		s := newStage(t, storm)
		s.begin()
		s.runFor(time.Second)
		p := s.caller()
		s.revoke(p)
		s.runFor(7 * time.Second)
		s.phones[p].barred = holds
		r := s.end()
		if r.Passed != holds || (r.Promises.Revocation.Violations == 0) != holds || r.Calls.Dropped != 0 || r.Handovers.Due != 189 || r.Frames.Lost > 4 {
			t.Errorf("the bar holds: %v; %+v", holds, r)
		}
	}
}

func TestDetachAndAttach(t *testing.T) {
	s := newStage(t, `
federation: {ground: 1, planes: 1}
phones:
  - {name: all, count: 100, at: plane-1, calls: 20%, local_calls: 10%, data: 50%, attached: false}
run_for: 6s
events:
  - {at: 0s, attach: {phones: all, over: 1s}}
  - {at: 2s, detach: {phones: all, over: 1s}}
  - {at: 4s, attach: {phones: all, over: 1s}}
`)
	s.begin()
	r := s.end()
	if !r.Passed || r.Attach.Count != 200 || r.AttachMs.Max != 120 || r.Calls.Count != 50 || r.Calls.Dropped != 0 || r.Sessions != (check.Sessions{}) {
		t.Errorf("%+v", r)
	}
}

func TestFirstAttachesArePaced(t *testing.T) {
	s := newStage(t, "federation: {ground: 1, planes: 1}\nphones: [{name: all, count: 5000, at: plane-1}]\nrun_for: 1s")
	s.begin()
	if r := s.end(); s.mostAttaching != maxWindow || r.Attach.Count != 5000 {
		t.Errorf("%d of %d attaches were under way at once", s.mostAttaching, r.Attach.Count)
	}
}

// apart is the toy's gateway on a goroutine of its own. The toy belongs to the crowd's.
type apart struct {
	toyGateway
	up      tray[func()]
	down    tray[[]byte]
	farEnds FarEnds
}

func (a *apart) SendPacket(_ mono.Time, ip []byte) { a.down.put([][]byte{slices.Clone(ip)}) }

func (a *apart) Flush(now mono.Time) mono.Time {
	for _, deliver := range a.up.take(nil) {
		deliver()
	}
	return now.Add(toyTurn)
}

// onRealClock makes a stage that Run can drive.
func onRealClock(t *testing.T) *stage {
	s := newStage(t, strings.ReplaceAll(storm, "11s", "3s"))
	listen := func() udp.Socket {
		conn, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		must(t, err)
		t.Cleanup(func() { must(t, conn.Close()) })
		return conn
	}
	gateway, g := &apart{farEnds: s.farEnds}, s.crowd.gateway
	s.crowd.socket, g.socket, g.gateway, g.clock = listen(), listen(), gateway, mono.Now
	s.farEnds = func(now mono.Time, carried session.Epoch, ip []byte) {
		gateway.up.put([]func(){func() { gateway.farEnds(now, carried, ip) }})
	}
	s.crowd.clock = func() mono.Time {
		s.now = mono.Now()
		for _, ip := range gateway.down.take(nil) {
			s.carry(ip)
		}
		return s.now
	}
	return s
}

func TestTheRunnerDrivesACrowd(t *testing.T) {
	s := onRealClock(t)
	in, commands := io.Pipe()
	reports, out := io.Pipe()
	done := make(chan error, 1)
	go func() { done <- s.crowd.Run(context.Background(), in, out); _ = out.Close() }() // a pipe's Close cannot fail
	lines := json.NewDecoder(reports)
	ask := func(command Command, until func(Progress) bool) {
		must(t, json.NewEncoder(commands).Encode(command))
		for p := (Progress{}); !until(p); {
			must(t, lines.Decode(&p))
		}
	}
	ask(Command{Do: Attach}, func(p Progress) bool { return p.Attached == 200 })
	ask(Command{Do: Dial}, func(p Progress) bool { return p.Calls == 22 && p.CallsUp > 0 })
	ask(Command{Do: Start, At: mono.Now().Add(-3 * time.Second)}, func(p Progress) bool { return p.Stopped && p.Handovers == 190 })
	must(t, json.NewEncoder(commands).Encode(Command{Do: Finish}))
	_, err := io.Copy(io.Discard, reports)
	must(t, err)
	must(t, <-done)
	if c, err := history.OpenCrowd(history.CrowdDir(history.Dir(s.out), 0)); err != nil || len(c.Phones) != 200 {
		t.Errorf("the record: %v", err)
	}
}

func TestACrowdEndsWithItsRunner(t *testing.T) {
	for input, want := range map[string]string{
		`{"do":"attach"}`:        "EOF",
		`{"do":"start","at":1}`:  "out of turn",
		`{"do":"dial","when":1}`: "unknown field",
	} {
		if err := onRealClock(t).crowd.Run(context.Background(), strings.NewReader(input), io.Discard); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", input, err, want)
		}
	}
}

func TestChecksums(t *testing.T) {
	// The worked example of RFC 1071, section 3.
	if got := checksum.Sum([]byte{0x00, 0x01, 0xf2, 0x03, 0xf4, 0xf5, 0xf6, 0xf7}, 0); got != 0xddf2 {
		t.Errorf("the sum is %#x", got)
	}
	plain := func(b []byte) (total uint32) {
		for i, x := range b {
			total += uint32(x) << (8 - i%2*8)
		}
		return total % 0xffff
	}
	paper := newStationery()
	for size := headerBytes + noteBytes; size <= len(paper); size++ {
		want := packet{note{1, history.Nobody, 3, 4, 5, 6, mono.Time(size) << 40, 7}, 0xc6120001, 0x0a000002, size%2 == 0, false, size}
		ip := paper.write(&want)
		pseudo := slices.Concat(ip[12:20], []byte{0, udpNumber}, ip[24:26], ip[ipBytes:])
		var got packet
		if plain(ip[:ipBytes]) != 0 || plain(pseudo) != 0 || !got.read(ip) || got != want {
			t.Fatalf("a packet of %d bytes was read as %+v", size, got)
		}
	}
}

func FuzzPacket(f *testing.F) {
	f.Add(slices.Clone(newStationery().write(&packet{voice: true, size: voiceBytes})))
	f.Fuzz(func(t *testing.T, ip []byte) {
		if p := new(packet); p.read(ip) && p.size != len(ip) {
			t.Errorf("%d bytes were read as %d", len(ip), p.size)
		}
	})
}

// mirror is a network that delivers every packet at once.
type mirror struct {
	toyBeam
	crowd *Crowd
}

func (m mirror) SendPacket(now mono.Time, _ phone.Index, ip []byte) { m.farEnds(now, 1, ip) }

type mirrorGateway struct {
	toyGateway
	crowd *Crowd
}

func (m mirrorGateway) SendPacket(now mono.Time, ip []byte) {
	p := phone.Index(be.Uint16(ip[18:]))
	m.crowd.Packet(now, p, m.phones[p].stamp, 0, ip)
}

func inMirror(t testing.TB, phones string) *stage {
	s := newStage(t, "federation: {ground: 1, planes: 1}\nphones: [{name: all, count: "+phones+", at: plane-1, calls: 100%}]\nrun_for: 1h")
	s.crowd.beam, s.crowd.gateway.gateway = mirror{toyBeam{s.toy}, s.crowd}, mirrorGateway{toyGateway{s.toy}, s.crowd}
	s.begin()
	s.crowd.hearFarEnd()
	return s
}

// exchangeVoice sends the frames that are due, both ways, and hears them.
func (s *stage) exchangeVoice() {
	s.crowd.speakAtFarEnd()
	s.crowd.speak(&s.crowd.phones, s.now)
	s.crowd.gateway.turn(s.now, nil)
	s.crowd.hearFarEnd()
}

func TestFramesAllocateNothing(t *testing.T) {
	s := inMirror(t, "100")
	before := s.crowd.progress.FramesHeard
	allocations := testing.AllocsPerRun(100, func() {
		s.now = s.now.Add(history.FrameSpacing)
		s.exchangeVoice()
	})
	if heard := s.crowd.progress.FramesHeard - before; allocations != 0 || heard != 101*200 {
		t.Errorf("%v allocations a round, and %d frames heard", allocations, heard)
	}
}

// BenchmarkFrames measures the crowd's own cost of sending, examining and recording a frame.
func BenchmarkFrames(b *testing.B) {
	s := inMirror(b, "2000")
	before := s.crowd.progress.FramesHeard
	for b.Loop() {
		s.now = s.now.Add(toyTurn)
		s.exchangeVoice()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(s.crowd.progress.FramesHeard-before), "ns/frame")
}
