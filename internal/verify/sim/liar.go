package sim

import (
	"math/rand/v2"

	"baton/internal/base/mono"
	"baton/internal/phone"
	"baton/internal/texts/text"
)

// A lying phone is one with two radios and two memories. It copies its state, and each copy goes on as an honest
// phone would. So it uses epochs that it has renounced, wakes two grants, and reports counts and spend that are too low.
// A phone is a pure state machine, so the copy is made by giving a new one the same inputs.

// input is something that a phone was given, and when by its own clock.
type input struct {
	at  mono.Time
	act func(*phone.Beam, mono.Time)
}

// makeBeam gives the handset the phone that its inputs so far lead to.
func (h *handset) makeBeam() {
	h.beam = phone.NewBeam(phone.Config{Topology: h.firstFile, Retune: h.w.layout.retune, KeepAlive: h.w.layout.keepAlive, Rand: rand.NewChaCha8(h.seed), Texts: h.textObserver(), ForEmergency: h.sub.dialling}, h, h)
	h.beam.Add(h.sim, h.sub.cell)
	if h.w.texting != nil { // a phone stores its letters, and may lose all else
		h.beam.Recall(0, text.Memory{Highest: h.w.texting.highest[h.sub]})
	}
	h.recalling = true
	for _, in := range h.inputs {
		in.act(h.beam, in.at)
	}
	h.recalling = false
}

// give passes the phone an input.
func (h *handset) give(act func(*phone.Beam, mono.Time)) {
	h.inputs = append(h.inputs, input{h.clock.read(), act})
	act(h.beam, h.clock.read())
}

// split gives a subscriber a copy of its phone, which is from now on the one that it uses. It returns the original.
func (w *world) split(s *subscriber) (original *handset) {
	original = s.handset
	w.log("%v splits in two", original)
	w.mark("a phone lies")
	s.lies, s.mayLoseSession = true, true
	h := w.newHandset(s, original.clock)
	h.sim, h.seed, h.inputs, h.view, h.wanted = original.sim, original.seed, original.inputs[:len(original.inputs):len(original.inputs)], original.view, original.wanted
	h.events, h.firstFile, h.revision = nil, original.firstFile, original.revision
	h.makeBeam()
	h.alarm.wake()
	return original
}
