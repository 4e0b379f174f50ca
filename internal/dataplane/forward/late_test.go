package forward

import (
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/control/serving"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/radio"
)

func TestLatePacketsAreShedDataFirstAndNotMetered(t *testing.T) {
	for _, c := range []struct {
		waited      time.Duration
		voice, data bool // whether each is carried
	}{{0, true, true}, {dataLateAfter, true, true}, {dataLateAfter + 1, true, false}, {LateAfter, true, false}, {LateAfter + 1, false, false}} {
		for _, l := range legs {
			for isVoice, want := range map[bool]bool{true: c.voice, false: c.data} {
				b := newBench(l.at, 1, serving.Serving)
				h := &b.held[0]
				if h.Profile.Service.Data = true; b.bearers.Len() > 0 {
					b.Hold(*h)
				}
				b.passOne(l, isVoice, c.waited)
				metered := b.bearers.Len() > 0 && b.bearers.Get(h.ID).unsaved().Bytes > 0
				if carried := b.counters[l.carried] == 1; carried != want || (b.counters[droppedLate] == 1) == want || metered && !want {
					t.Errorf("%s, voice %v, after %v: carried %v, metered %v, %d shed", l.name, isVoice, c.waited, carried, metered, b.counters[droppedLate])
				}
			}
		}
	}
}

// passOne gives the Path one packet of its first session, which has waited that long.
func (b *bench) passOne(l leg, isVoice bool, waited time.Duration) {
	h := &b.held[0]
	f := frame{kind: l.kind, number: 1, Ref: h.Ref(), ticket: h.Ticket, ip: voice(make([]byte, 60), farEnd, h.Address)}
	if l.kind == kindUplink {
		voice(f.ip, h.Address, farEnd)
	}
	if !isVoice {
		f.ip[1] = 0
	}
	if l.from != 0 {
		data := make([]byte, f.size())
		f.put(data)
		b.Path.Frame(l.from, data, waited)
		return
	}
	b.counter++
	b.phones.Packet(b.toNode(), b.ciphers[0], b.header(0, radio.KindPacket), f.number, f.ip)
	b.phones.Flush()
	b.Radio(udp.Datagram{From: phones, Data: b.air.bytes, Waited: waited})
}

func TestALateTicketStillRaisesTheFence(t *testing.T) {
	up := legs[1]
	b, next := newBench(up.at, 1, serving.Serving), federationtest.Other.Shard()
	h := &b.held[0]
	f := frame{kind: kindUplink, Ref: h.Ref(), ticket: ticketKey.Ticket(h.Epoch+1, next)}
	f.Epoch++
	data := make([]byte, f.size())
	f.put(data)
	b.Path.Frame(next.Node(0), data, time.Minute)
	if b.passOne(up, true, 0); b.counters[droppedStale] != 1 {
		t.Error("the old owner's packet was not fenced")
	}
}
