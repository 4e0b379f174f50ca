package servingpath

import (
	"testing"

	"baton/internal/base/udp"
	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

var renunciation = session.Ticket{5}

// addSpare stages a later epoch beside the phone's own, and returns the phone as it would be under that.
func (h *handset) addSpare() *handset {
	next, ticket := *h, ticketKey.Ticket(3, here)
	next.Phase, next.Epoch, next.Key, next.Source = session.Staged, 3, session.Key{33}, 0
	next.Ticket, next.Digest = session.Lock(ticket, renunciation), ticket.Digest()
	spare := next.Held
	h.Spare = &spare
	h.r.Hold(h.Held)
	return &next
}

func TestOnlyARecordSealedUnderTheSpareEndsTheEpochBesideIt(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	next := h.addSpare()
	forger := *next
	forger.Key[0]++
	forger.signal(&radio.Activate{Pass: radio.Pass{Ticket: renunciation}})
	if !h.carried() {
		t.Fatal("a forgery has ended the epoch")
	}
	next.signal(&radio.Activate{Pass: radio.Pass{Ticket: session.Ticket{6}}})
	if h.carried() || next.carried() {
		t.Fatal("an epoch is served that the phone has left, or has not woken")
	}
	next.signal(&radio.Activate{Pass: radio.Pass{Ticket: renunciation}})
	r.Hold(h.Held) // the log is behind
	if !next.carried() || h.carried() || r.asked.activated != 1 {
		t.Error("the renunciation has not woken the spare for good")
	}
}

func TestWithdrawingAWokenSpareRevivesNothing(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	next := h.addSpare()
	next.signal(&radio.Activate{Pass: radio.Pass{Ticket: renunciation}})
	h.Spare = nil
	r.Hold(h.Held)
	signals, _ := next.heard()
	if first[*radio.Surrendered](signals) == nil || next.carried() || h.carried() {
		t.Errorf("the phone was told %v, or is still served", signals)
	}
}

func TestASpareFromBeforeARestartIsDoubted(t *testing.T) {
	r := newRestartedRig(0)
	next := r.hold(0, session.Serving).addSpare()
	r.SetForwardUntil(r.now().Add(keptFor))
	next.signal(&radio.Activate{Pass: radio.Pass{Ticket: renunciation}})
	if next.carried() {
		t.Error("it carries what an earlier incarnation may have carried")
	}
}

func TestACallThatTakesItsWayBackIsSentWhatCameMeanwhile(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	next := h.addSpare()
	h.release()
	h.downlink(anchor, 1, true)
	h.heard()
	next.signal(&radio.Activate{Pass: radio.Pass{Ticket: renunciation}})
	if _, packets := next.heard(); len(packets) != 1 {
		t.Errorf("it was sent %v", packets)
	}
}

func TestARecordFindsTheSpareThatAnEarlierOneOfItsBatchHasWoken(t *testing.T) {
	r := newRig(0)
	next := r.hold(0, session.Serving).addSpare()
	var out air
	w, packet := radio.NewWriter(&out, 0), pathtest.Packet(next.Address, pathtest.FarEnd, frame.Voice, 1)
	header := radio.Header{Kind: radio.KindSignal, Replicas: next.replicas, Session: next.ID, Epoch: next.Epoch, Version: 1, Counter: 1}
	w.Signal(r.wayTo(1), radio.NewCipher(next.Key), header, &radio.Activate{Pass: radio.Pass{Ticket: renunciation}})
	header.Kind, header.Counter = radio.KindPacket, 2
	w.Packet(r.wayTo(1), radio.NewCipher(next.Key), header, nil, &packet)
	w.Flush()
	r.Radio(udp.Datagram{From: antenna, Data: out.datagrams[0].Data})
	if carried := r.counts[stats.Uplink]; carried != 1 {
		t.Errorf("it carried %d packets", carried)
	}
}
