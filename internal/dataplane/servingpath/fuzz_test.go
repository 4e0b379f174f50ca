package servingpath

import (
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// crowded returns a replica with a session in each state, the serving one first.
func crowded() (*rig, []*handset) {
	r := newRig(0)
	phones := []*handset{r.hold(0, session.Serving), r.hold(1, session.Staged), r.hold(2, session.Serving), r.hold(3, session.Serving)}
	phones[2].release()
	r.wait(time.Second)
	r.Flush()
	r.mesh.Forget()
	return r, phones
}

// seedRecords has a phone send one of each kind of record, and gives add each datagram.
func seedRecords(h *handset, add func(datagram []byte)) {
	for _, m := range []wire.Coder{&radio.Status{}, &radio.Heard{}, &radio.Prepare{}, &radio.Muted{}, &radio.Activate{Pass: h.pass()}} {
		h.signal(m)
		add(h.last.Data)
	}
	for _, to := range []session.Address{pathtest.FarEnd, pathtest.Address(3)} {
		for _, class := range []frame.Class{frame.Voice, frame.Data} {
			h.send(to, class)
			add(h.last.Data)
		}
	}
}

// Somebody without a session's key can send any bytes. They move no packet, and reach the log only to be relayed to a home.
func FuzzStrangersDatagram(f *testing.F) {
	r, phones := crowded()
	phones[0].Key = session.Key{99}
	seedRecords(phones[0], func(datagram []byte) { f.Add(datagram) })
	for _, m := range []wire.Coder{&radio.Ping{}, &radio.Attach{SUCI: []byte{1}}, &radio.Resume{Held: phones[0].Ref()}} {
		var out air
		w := radio.NewWriter(&out, 0)
		w.Clear(r.wayTo(1), m)
		w.Flush()
		f.Add(out.datagrams[0].Data)
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		r, phones := crowded()
		r.play(udp.Datagram{From: antenna, Data: datagram})
		r.Flush()
		r.asked.others = 0
		if sent := r.mesh.Take(); len(sent) > 0 || r.asked != (asked{}) {
			t.Errorf("it sent %v, and asked %+v of the log", sent, r.asked)
		}
		if !phones[0].carried() {
			t.Error("a phone is no longer served")
		}
	})
}

// A phone can seal any bytes under its own key. It can send only from its own address, only while it is served, and harms no other phone.
func FuzzPhonesRecord(f *testing.F) {
	_, phones := crowded()
	for who, h := range phones[:3] {
		seedRecords(h, func(datagram []byte) {
			var reader radio.Reader
			reader.Reset(datagram)
			reader.Next()
			body, _ := reader.Open(radio.NewCipher(h.Key))
			f.Add(uint8(who), uint8(reader.Kind), uint8(reader.Replicas), body)
		})
	}
	f.Fuzz(func(t *testing.T, who, kind, replicas uint8, body []byte) {
		r, phones := crowded()
		h, kinds := phones[who%3], [...]radio.Kind{radio.KindSignal, radio.KindPacket, radio.KindRepeat}
		if len(body) > udp.MaxPayload-100 {
			return
		}
		h.replicas = session.Replicas(replicas)
		sealedAs := kinds[int(kind)%len(kinds)]
		for _, k := range kinds {
			if k == radio.Kind(kind) {
				sealedAs = k
			}
		}
		h.write(sealedAs, func(w *radio.Writer, p radio.Path, c radio.Cipher, header radio.Header) {
			w.Packet(p, c, header, nil, &frame.Packet{Bytes: body})
		})
		r.Flush()
		for _, sent := range r.mesh.Take() {
			carries := sent.Kind == frame.Uplink || sent.Kind == frame.Visit
			if carries && (h.Phase != session.Serving || sent.Packet.Source != h.Address) {
				t.Errorf("a phone that is %v at %v has sent %+v", h.Phase, h.Address, sent)
			}
		}
		if !phones[3].carried() {
			t.Error("another phone is no longer served")
		}
	})
}
