package phone

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"
	"unsafe"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// staysBehind lists the fields that a relayed phone does not take to its next edge. Any other must be coded in code.go.
var staysBehind = []string{
	// They belong to one core or one radio.
	"phone.env", "phone.streams", "phone.dueCopies", "phone.state", "phone.replicas", "phone.index", "phone.node", "phone.cipher", "phone.beacons",
	"phone.contact", "phone.legs", "phone.alarms", "phone.retryAt", "phone.tries", "flows.listenAt", "flows.strandedAt", "flows.saidMutedAt", "flows.screens",
	"usageReporter.reportAt", "usageReporter.reportedAt", "books.reportWindow", "usageReporter.unreported", "usageReporter.savedBy", "usageReporter.turnedAt", "books.late", "count.reportedIn",
	"transfer.ticket", "transfer.trial", "transfer.visit", "transfer.askAt", "transfer.laterTurn", "transfer.refusalUntold", "transfer.giveUpAt", "transfer.asks", "transfer.unwelcome",
	"transfer.leftAt", "transfer.preparedAt", "transfer.fledFrom", "transfer.offerTakes", "transfer.arrivedAt", "transfer.confirmAt", "transfer.askedToLeave",
	"transfer.renounced", "transfer.doubts", "transfer.farewell", "transfer.surrendered", "sent.refused", "sent.lone", "recent.oldest",
	// Or to one edge.
	"usageReporter.stalledUntil", "relayed.challenge", "relayed.handover", "relayed.reselection", "relayed.kept", "relayed.unproven", "relayed.adopted", "relayed.checkpointed", "keyring.next", "keyring.least", "keyring.nextSecret", "keyring.core", "keyring.request", "keyring.requests", "keyring.askAt",
	"keyring.offer", "keyring.offeredBy", "keyring.missed", "wallet.final", "wallet.loan", "slice.blindAt", "slice.source", "slice.mark", "books.declines", "phone.quit", "phone.withdrawBy",
	// These rates and measures begin anew, as the next core's do.
	"flows.interval", "phone.inInterval", "flows.classifier", "flows.pace", "exempt.rates", "exempt.locatedUnder", "exempt.namedAt", "exempt.namedUnder", "flows.unacknowledged", "flows.marks", "talk.offeredAt", "talk.offeredTo", "talk.farHolds", "flowAccount.dataAt", "flowAccount.paidTwice", "talk.pausedAt", "talk.takenFrom", "talk.takenAt", "talk.lost", "talk.unanswered", "talk.omits", "talk.frozenAt", "talk.missed", "flowAccount.settledAt", "troubles.open", "troubles.refusal", "troubles.refusedAt", "troubles.mutedAt", "troubleQueue.tries", "troubleQueue.reportAt", "Outbound.asks", "hosts.shuns",
	// This is coded only from level 7, and these phones have no federation.
	"talk.rtp",
	// A fragment that follows its datagram's first across a move counts as a stranger's.
	"hosts.up", "hosts.down",
	// An acknowledgement is repeated anew, and its proof is the core's.
	"unlogged.repeats", "unlogged.at", "Acknowledgement.Proof",
	// The home delivers letters again.
	"texts.outbox", "texts.assembly", "texts.letters", "texts.mailbox", "texts.partial", "texts.deliveredAt",

	// A relayed phone has none of these.
	"phone.sim", "phone.records", "phone.attaching", "phone.attachBackoff", "phone.abandoned", "phone.relocation", "books.last", "books.formerHomes",
}

const codedAt = mono.Time(time.Hour)

// filler gives every field that is coded a value of its own.
type filler struct{ next uint64 }

func (f *filler) fill(v reflect.Value) {
	v = reflect.NewAt(v.Type(), unsafe.Pointer(v.UnsafeAddr())).Elem()
	f.next++
	small := 1 + f.next%100
	ip := session.Packet{0: 0x45, 3: 20, 19: byte(small)}
	switch p := v.Addr().Interface().(type) {
	case *mono.Time:
		*p = codedAt.Add(-time.Duration(small) * time.Millisecond)
		return
	case *session.Packet:
		*p = ip
		return
	case *frame.Packet:
		*p = frame.Pack(nil, frame.PhoneIncarnation(1, 1), frame.Data, frame.Number(small), ip)
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			name := v.Type().Name() + "." + v.Type().Field(i).Name
			if !slices.Contains(staysBehind, name) && name != "Window.short" { // a window uses one of its two rings
				f.fill(v.Field(i))
			}
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		f.fill(v.Elem())
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			f.fill(v.Index(i))
		}
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		for range 3 {
			key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
			f.fill(key)
			f.fill(value)
			v.SetMapIndex(key, value)
		}
	case reflect.String:
		v.SetString(string(rune(small)))
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(small).Convert(v.Type()))
	}
}

// firstDifference names a field in which two values differ, or returns "".
func firstDifference(a, b reflect.Value, path string) string {
	switch a.Kind() {
	case reflect.Struct:
		for i := range a.NumField() {
			name := a.Type().Name() + "." + a.Type().Field(i).Name
			if found := firstDifference(a.Field(i), b.Field(i), name); found != "" && !slices.Contains(staysBehind, name) {
				return found
			}
		}
	case reflect.Pointer, reflect.Interface:
		if a.IsNil() != b.IsNil() {
			return path
		}
		if !a.IsNil() {
			return firstDifference(a.Elem(), b.Elem(), path)
		}
	case reflect.Slice, reflect.Array, reflect.Map:
		if a.Len() != b.Len() {
			return path
		}
		for key, value := range a.Seq2() {
			other := reflect.Value{}
			if a.Kind() == reflect.Map {
				other = b.MapIndex(key)
			} else {
				other = b.Index(int(key.Int()))
			}
			if !other.IsValid() {
				return path
			}
			if found := firstDifference(value, other, path); found != "" {
				return found
			}
		}
	default:
		if fmt.Sprint(a) != fmt.Sprint(b) {
			return path
		}
	}
	return ""
}

func filledPhone() *phone {
	p := &phone{}
	new(filler).fill(reflect.ValueOf(p).Elem())
	p.wallet.profile.Service.VoiceKbitPerS += session.LeastVoiceKbitPerS
	return p
}

func TestEveryFieldOfAPhoneIsCodedOrKnownToStayBehind(t *testing.T) {
	p := filledPhone()
	got, err := readState(p.appendState(nil, codedAt, true), codedAt)
	if err != nil {
		t.Fatal(err)
	}
	if field := firstDifference(reflect.ValueOf(p), reflect.ValueOf(got), ""); field != "" {
		t.Errorf("%s does not reach a UE's next edge: code it in code.go, or list it in staysBehind", field)
	}
}

func TestAStateKeepsWhatItsPartsShareAndItsAgesOnAnotherClock(t *testing.T) {
	p := filledPhone()
	p.usage.counts[0], p.flows.recent.ring[0].flow = p.flows.received, p.wallet.flowAccounts[0].flow
	const shift = 1000 * time.Hour
	got, err := readState(p.appendState(nil, codedAt, true), codedAt.Add(shift))
	if err != nil {
		t.Fatal(err)
	}
	if got.usage.counts[0] != got.flows.received || got.flows.recent.ring[0].flow != got.wallet.flowAccounts[0].flow {
		t.Error("a count or a flow has become two")
	}
	if got.flows.voiceAt != p.flows.voiceAt.Add(shift) {
		t.Errorf("a time has moved by %v", got.flows.voiceAt.Sub(p.flows.voiceAt))
	}
}

func FuzzAStateIsRefusedOrCodedAgainAlike(f *testing.F) {
	f.Add(filledPhone().appendState(nil, codedAt, true))
	f.Fuzz(func(t *testing.T, state []byte) {
		p, err := readState(state, codedAt)
		if err != nil {
			return
		}
		once := p.appendState(nil, codedAt, true)
		again, err := readState(once, codedAt)
		if err != nil || !bytes.Equal(again.appendState(nil, codedAt, true), once) {
			t.Errorf("what was read does not survive a second move: %v", err)
		}
	})
}
