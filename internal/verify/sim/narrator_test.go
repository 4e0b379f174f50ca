package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"baton/internal/base/wire"
	"baton/internal/control/shard"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

// This file turns what happens in a story into the lines of its transcript.

const channelWidth = 18

// say adds a line, unless it has been said before: how often a message is repeated is a matter of timing.
func (st *story) say(channel, format string, args ...any) {
	line := fmt.Sprintf("%-*s%s", channelWidth, channel, fmt.Sprintf(format, args...))
	plain := strings.Join(strings.Fields(line), " ")
	if !slices.Contains(st.said, plain) {
		st.said, st.lines = append(st.said, plain), append(st.lines, line)
	}
}

func coreName(c session.CoreID) string {
	if c == 0 {
		return "nobody"
	}
	return cast[c-1]
}

func kindOf(m wire.Coder) string {
	return strings.TrimPrefix(reflect.TypeOf(m).Elem().Name(), "Locked")
}

// contents returns the messages in an envelope, with a stream's entries in place of their batch.
func contents(msg []byte) (list []wire.Coder) {
	unions := map[stream.Lane]*wire.Union{stream.Feed: peer.FeedEntries, stream.Report: peer.Reports}
	for _, m := range shard.MessagesIn(msg) {
		batch, isBatch := m.(*stream.Batch)
		if !isBatch {
			list = append(list, m)
		} else if unions[batch.Lane] != nil {
			for _, entry := range batch.Entries() {
				list = append(list, unions[batch.Lane].Decode(entry))
			}
		}
	}
	return list
}

// message tells of what one core says to another, and reports whether the story has it lost.
func (st *story) message(from, to session.NodeID, msg []byte) (lost bool) {
	if from.Core() == to.Core() || int(from.Core()) > len(cast) {
		return false
	}
	channel, list := coreName(from.Core())+" -> "+coreName(to.Core()), contents(msg)
	lost = slices.ContainsFunc(list, func(m wire.Coder) bool { return st.losing[channel+" "+kindOf(m)] })
	for _, m := range list {
		text, told := describe(m)
		told = told && !st.hidesWayBack(m)
		switch {
		case told && !lost:
			st.say(channel, "%s", strings.TrimSpace(kindOf(m)+" "+text))
		case st.losing[channel+" "+kindOf(m)]:
			st.say(channel, "%s (lost)", strings.TrimSpace(kindOf(m)+" "+text))
		}
	}
	return lost
}

// hidesWayBack reports whether a message is about a call's way back, in a story that is not.
func (st *story) hidesWayBack(message wire.Coder) bool {
	switch m := message.(type) {
	case *peer.AskBack:
		return !st.tellsWaysBack
	case *peer.LockedStage:
		st.hidden[m.Context.Ref()] = !st.tellsWaysBack && m.Source == 0 && m.Request == session.Tag{}
		return st.hidden[m.Context.Ref()]
	case *peer.Unwanted:
		return st.hidden[m.Ref]
	case *peer.Drop:
		return st.hidden[m.Ref]
	}
	return false
}

// describe returns what matters in a message, and whether a transcript tells of its kind at all.
func describe(message wire.Coder) (text string, told bool) {
	switch m := message.(type) {
	case *peer.Own:
		return fmt.Sprint("epoch ", m.Context.Epoch), true
	case *peer.LockedStage:
		return fmt.Sprint("epoch ", m.Context.Epoch, map[bool]string{true: ", a spare"}[m.Source == 0]), true
	case *radio.Offer:
		return fmt.Sprint("epoch ", m.Grant.Epoch), true
	case *peer.Granted:
		return fmt.Sprintf("epoch %d at %s, with its ticket", m.Grant.Epoch, coreName(m.Grant.Target.Core())), true
	case *peer.Update:
		return fmt.Sprint("version ", m.Profile.Version), m.Profile.Version > 1 // the first comes again only to carry counts
	case *peer.Route:
		return fmt.Sprintf("epoch %d to %s", m.Epoch, coreName(m.Owner.Core())), true
	case *peer.Ask:
		return "for " + coreName(m.Target.Core()), true
	case *peer.Wake, *peer.Recall, *peer.Drop, *peer.Abort, *peer.Released, *peer.Confirm, *peer.Surrender, *peer.Renounced, *peer.Unwanted:
		return fmt.Sprint("epoch ", reflect.ValueOf(m).Elem().FieldByName("Epoch")), true
	case *peer.Ready:
		return fmt.Sprint("version ", m.Versions[0]), m.Versions[0] != 0
	case *radio.Heard:
		return coreName(m.Target), true
	case *radio.Release:
		return fmt.Sprintf("epoch %d at %s, with its ticket", m.Grant.Epoch, coreName(m.Grant.Target.Core())), true
	case *radio.Resume:
		return fmt.Sprint("epoch ", m.Held.Epoch, map[bool]string{true: ", with proof of its surrender"}[m.Proof != session.Tag{}]), true
	case *peer.Open, *peer.Close, *peer.Bar, *peer.ReadyRequest, *peer.AskBack,
		*radio.Attach, *radio.Challenge, *radio.Response, *radio.Leave, *radio.Surrendered:
		return "", true
	}
	return "", false
}

func (st *story) held(l *life, h *session.Held) {
	if h.Phase != session.Staged || !st.hidden[h.Ref()] {
		st.say(coreName(l.id.Core())+" logs", "epoch %d %v", h.Epoch, h.Phase)
	}
	if h.Spare != nil {
		st.held(l, h.Spare)
	}
}

func (st *story) onAir(h *handset, n *node, uplink bool, datagram []byte) {
	name, core := st.names[h.sub], coreName(n.id.Core())
	channel, cuts := core+" -> "+name, h.down.cuts+n.toPhones.cuts
	if uplink {
		channel, cuts = name+" -> "+core, h.up.cuts+n.fromPhones.cuts
	}
	if cuts > 0 {
		return
	}
	var r radio.Reader
	for r.Reset(slices.Clone(datagram)); r.Next(); {
		m := st.messageOf(&r)
		if m == nil {
			continue
		}
		text, told := describe(m)
		if told {
			st.say(channel, "%s", strings.TrimSpace(kindOf(m)+" "+text))
		} else if kindOf(m) == "Activate" && h.target != 0 { // any other is a probe
			st.say(channel, "Activate epoch %d, with its %s", r.Epoch, map[bool]string{false: "ticket", true: "renunciation"}[h.sub.renouncedBelow == r.Epoch])
		}
	}
}

// messageOf returns the message in a record, or nil if it holds a packet or no core has held its key.
func (s scene) messageOf(r *radio.Reader) wire.Coder {
	t := s.tenures[session.Ref{ID: r.Session, Epoch: r.Epoch}]
	switch {
	case r.Kind == radio.KindClear:
		return unlessBeacon(r.Clear())
	case r.Kind != radio.KindSignal || t == nil:
		return nil
	}
	body, _ := r.Open(t.cipher)
	return radio.SignalOf(body)
}

func (st *story) event(h *handset, e phone.Event) {
	name := st.names[h.sub]
	switch {
	case e.Kind == phone.Attached || e.Kind == phone.Arrived:
		st.say(name+" is", "served by %s under epoch %d", coreName(e.Stamp.Node.Core()), e.Stamp.Epoch)
	case e.Renounced:
		st.say(name+" has", "renounced all below epoch %d", e.NextEpoch)
	case e.Kind == phone.Refused && slices.Contains(st.causes, e.Cause):
		st.say(name+" is", "refused: %v", e.Cause)
	}
}
