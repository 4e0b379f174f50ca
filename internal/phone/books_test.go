package phone

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"baton/internal/base/mono"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// reporter is a served phone, and the reports that it has sent.
type reporter struct {
	witness
	beam     *Beam
	phone    *phone
	now      mono.Time
	reports  []*radio.Report
	question uint32 // the latest to its home
	notes    func(*frame.Packet)
}

func newReporter() *reporter {
	r := &reporter{now: mono.Time(time.Hour)}
	r.beam = NewBeam(Config{Topology: federationtest.Small(), Rand: rand.NewChaCha8([32]byte{})}, r, r)
	p := r.beam.at(r.now, r.beam.Add(SIM{}, 1))
	p.beacons = []Beacon{{federationtest.Plane.Core(), mono.Never}}
	p.state, p.id, p.address, p.node, p.heardAt = served, 1, 1, federationtest.Plane, r.now
	p.setEpoch(1, radio.NewCipher(session.Key{}))
	p.active()
	r.phone = p
	return r
}

func (r *reporter) Send(_ netip.AddrPort, data []byte) {
	var reader radio.Reader
	for reader.Reset(slices.Clone(data)); reader.Next(); {
		if reader.Kind == radio.KindClear {
			if m, ok := reader.Clear().(*radio.Question); ok {
				r.question = m.Number
			}
			continue
		}
		body, _ := reader.Open(radio.NewCipher(session.Key{}))
		var note frame.Packet
		if reader.Kind == radio.KindPacket && note.Parse(body) && r.notes != nil {
			r.notes(&note)
		}
		report, ok := radio.SignalOf(body).(*radio.Report)
		if ok && reader.Kind == radio.KindSignal {
			r.reports = append(r.reports, report)
		}
	}
}

// wait lets time pass, in which the phone hears its core.
func (r *reporter) wait(d time.Duration) {
	for end := r.now.Add(d); r.now < end; {
		r.now = r.now.Add(100 * time.Millisecond)
		r.beam.at(r.now, r.phone.index).heardFrom(r.phone.node)
		r.beam.Flush(r.now)
	}
}

func (r *reporter) last() *radio.Report { return r.reports[len(r.reports)-1] }

func (r *reporter) status(credit session.Version, allowance, spent uint64) {
	profile := session.Profile{Version: r.phone.wallet.profile.Version + 1, Prepaid: true, AllowanceBytes: allowance, CreditVersion: credit}
	r.phone.wallet.takeProfile(r.phone, &radio.Status{Profile: profile, Spent: session.Spend{CreditVersion: credit, Bytes: spent}})
}

// Any report may be saved, at any time or never. The phone goes on until all that it took has been.
func TestAPhoneRepeatsEachCountUntilItIsSaved(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, senders := newReporter(), make([]source, 2*radio.MaxCounts)
		took, saved := map[session.Count]uint64{}, map[session.Count]uint64{}
		save := func(report *radio.Report) {
			for _, n := range report.Counts {
				name := session.Count{Account: n.Account, Kind: n.Kind}
				saved[name] = max(saved[name], n.Bytes)
			}
			r.phone.counted(report.Number)
		}
		t.Repeat(map[string]func(*rapid.T){
			"packets": func(t *rapid.T) {
				for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(senders)-1), 1, 50).Draw(t, "senders") {
					origin := frame.Origin{ID: uint64(session.NewID(federationtest.Ground.Shard(), uint64(i+2))), Epoch: 1, Credit: 1}
					senders[i].Receiver = r.phone.incarnation()
					r.phone.countReceipt(&senders[i], &origin, 1000, nil)
					r.phone.countDownlink(frame.Data, 1, 1000, nil)
					took[session.Count{Account: session.Account{Session: 1, Credit: r.phone.wallet.profile.CreditVersion}, Kind: session.Received}] += 1000
					took[session.Count{Account: origin.Account(), Kind: session.Receipt}] += 1000
				}
			},
			"new balance": func(*rapid.T) { r.status(r.phone.wallet.profile.CreditVersion+1, 1<<40, 0) },
			"wait":        func(t *rapid.T) { r.wait(time.Duration(rapid.IntRange(0, 12_000).Draw(t, "ms")) * time.Millisecond) },
			"a report is saved": func(t *rapid.T) {
				if len(r.reports) > 0 {
					save(rapid.SampledFrom(r.reports).Draw(t, "report"))
				}
			},
			"": func(t *rapid.T) {
				if !r.beam.Unsaved(r.phone.index) && !maps.Equal(took, saved) {
					t.Fatalf("it took %v, and is content with %v", took, saved)
				}
			},
		})
		for range 10 {
			sent := len(r.reports)
			r.wait(overdueAfter + time.Second)
			if len(r.reports) > sent {
				save(r.last())
			}
		}
		if r.beam.Unsaved(r.phone.index) || !maps.Equal(took, saved) {
			t.Errorf("it took %v, and %v is saved", took, saved)
		}
	})
}

func TestClosedBooksAreFinalAndAskToBeSavedAtOnce(t *testing.T) {
	r := newReporter()
	r.phone.countDownlink(frame.Data, 1, 1000, nil)
	r.phone.streams.of(r.phone.node, 1).records.Fresh(9)
	r.beam.CloseBooks(r.now, r.phone.index)
	r.wait(time.Millisecond)
	if !r.last().Overdue || r.last().Acknowledged != 0 || r.last().Counts[0].Bytes != 1000 || r.phone.wallet.affords(r.phone, 20) {
		t.Errorf("it reports %+v", r.last())
	}
}
