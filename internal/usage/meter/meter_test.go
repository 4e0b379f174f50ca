package meter

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"baton/internal/base/mono"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// replica is a Meter, and the records that it has sent the phone.
type replica struct {
	Meter
	held    session.Held
	now     mono.Time
	counter uint32
	reports uint32
}

func newReplica(allowance uint64) *replica {
	r := &replica{now: 1}
	r.held.ID = 7
	r.held.Profile = session.Profile{
		Version: 1, CreditVersion: 1, Service: session.Service{Voice: true, Data: true}, Prepaid: allowance > 0, AllowanceBytes: allowance,
	}
	r.Meter = New(&r.held)
	return r
}

// packetOf gives bytes only to a packet of a size that can be.
func packetOf(class frame.Class, size int) *frame.Packet {
	if size < 28 || size > session.MTU {
		return &frame.Packet{Class: class, Size: size}
	}
	packed := &packets[class][size]
	if packed.Size == 0 {
		*packed = frame.Pack(nil, 1, class, 1, pathtest.UDP(1, 2, 9, 9, size, class == frame.Voice))
	}
	return packed
}

var packets [frame.Classes][session.MTU + 1]frame.Packet

func (r *replica) down(class frame.Class, size int) Outcome {
	outcome := r.Downlink(r.now, packetOf(class, size))
	if outcome == Carried {
		r.counter++
	}
	return outcome
}

func (r *replica) up(class frame.Class, size int) Outcome {
	return r.Uplink(r.now, packetOf(class, size), r.held.Profile.Version, true)
}

func (r *replica) hear(m radio.Report) {
	r.reports++
	m.Number = r.reports
	r.Report(r.held.ID, &m, r.counter)
}

// word returns the replica's own counts of a kind, by share.
func (r *replica) word(kind session.CountKind) map[uint64]uint64 {
	shares := map[uint64]uint64{}
	for _, n := range r.Reading(&r.held, 2).Counts {
		if n.Kind == kind && n.Credit == r.held.Profile.CreditVersion {
			shares[n.Receiver] = n.Bytes
		}
	}
	return shares
}

func (r *replica) newBalance() {
	r.held.Profile.Version++
	r.held.Profile.CreditVersion = r.held.Profile.Version
	r.Follow(&r.held)
}

// The phone acknowledges whichever records it likes. The replica never gets far ahead of that, and its word is all that it has sent.
func TestAReplicaSendsLittleMoreThanWasAcknowledged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, sentUpTo, heard := newReplica(0), []uint64{0}, uint32(0)
		t.Repeat(map[string]func(*rapid.T){
			"downlink": func(t *rapid.T) {
				class, size := frame.Class(rapid.IntRange(0, 1).Draw(t, "class")), rapid.IntRange(20, session.MTU).Draw(t, "size")
				for range rapid.IntRange(1, 150).Draw(t, "packets") {
					if r.down(class, size) == Carried {
						sentUpTo = append(sentUpTo, sentUpTo[len(sentUpTo)-1]+uint64(size))
					}
				}
			},
			"report": func(t *rapid.T) {
				counter := rapid.Uint32Range(0, r.counter).Draw(t, "acknowledged")
				heard = max(heard, counter)
				r.hear(radio.Report{Acknowledged: counter})
			},
			"": func(t *rapid.T) {
				word := r.word(session.SentDown)
				sent, acknowledged := word[session.VoiceShare]+word[session.DataShare(2)], sentUpTo[heard]
				if sent != sentUpTo[r.counter] || sent-acknowledged > MaxUnacknowledged+min(acknowledged/trustDivisor, maxTrust)+session.MTU {
					t.Fatalf("%d bytes sent and %d acknowledged; its word is %d", sentUpTo[r.counter], acknowledged, sent)
				}
			},
		})
	})
}

func TestAPhoneThatAcknowledgesNothingIsAskedAndThenSentNothing(t *testing.T) {
	r, sent := newReplica(0), 0
	for ; r.down(frame.Data, 1024) == Carried; sent += 1024 {
		if asks := r.AskForReport(r.now); asks != (sent+1024 == MaxUnacknowledged/2) {
			t.Fatalf("after %d bytes, it asks for a report: %v", sent, asks)
		}
	}
	if sent != MaxUnacknowledged || r.down(frame.Voice, 80) != Unacknowledged {
		t.Fatalf("it has stopped after %d bytes", sent)
	}
	r.hear(radio.Report{Acknowledged: r.counter})
	if r.down(frame.Data, 1024) != Carried || r.word(session.SentDown)[session.DataShare(2)] != MaxUnacknowledged+1024 {
		t.Errorf("its word is %v", r.word(session.SentDown))
	}
}

func TestAPhoneThatStopsReportingGetsUnderASecondOfAStreamButEachLonePacket(t *testing.T) {
	for every, want := range map[time.Duration]int{20 * time.Millisecond: 48, 5 * time.Second: 1 + maxAsks} {
		r, sent := newReplica(0), 0
		for r.AskForReport(r.now); r.down(frame.Voice, 80) == Carried; r.AskForReport(r.now) {
			r.now, sent = r.now.Add(every), sent+1
		}
		r.hear(radio.Report{})
		if sent != want || r.down(frame.Voice, 80) != Carried {
			t.Errorf("of a packet every %v it gets %d", every, sent)
		}
	}
}

func TestMoreMayBeInFlightToAPhoneThatHasAcknowledgedMore(t *testing.T) {
	r, inFlight := newReplica(0), []int{}
	for range 80 {
		sent := 0
		for r.down(frame.Data, 1024) == Carried {
			sent += 1024
		}
		inFlight = append(inFlight, sent)
		r.takeAll()
	}
	if inFlight[1] != MaxUnacknowledged+MaxUnacknowledged/trustDivisor || inFlight[79] != MaxUnacknowledged+maxTrust {
		t.Errorf("got %v", inFlight)
	}
}

func TestAFastStreamKeepsItsPaceAtANewReplica(t *testing.T) {
	r, sent := newReplica(0), 0
	r.Trust(trustDivisor * MaxUnacknowledged)
	for r.down(frame.Data, 1024) == Carried {
		sent += 1024
	}
	if sent != 2*MaxUnacknowledged {
		t.Errorf("it has stopped after %d bytes", sent)
	}
}

func TestDownlinkUnderAnOldBalanceIsNotCountedUnderTheNew(t *testing.T) {
	r := newReplica(1 << 20)
	for range 100 {
		r.down(frame.Data, 1000)
	}
	r.newBalance()
	for range 50 {
		r.down(frame.Data, 1000)
	}
	r.hear(radio.Report{Acknowledged: r.counter})
	if r.word(session.SentDown)[session.DataShare(2)] != 50_000 {
		t.Errorf("its word is %v, with %+v spent", r.word(session.SentDown), r.Spent())
	}
}

// Whatever a phone sends and says, a replica that hears nothing from the home slows it within a fixed margin.
func TestALyingPhoneIsSlowedSoonAfterItsAllowance(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const allowance = 20_000
		r, carried := newReplica(allowance), 0
		for range 60 {
			size, way := rapid.IntRange(20, session.MTU).Draw(t, "size"), rapid.SampledFrom([]string{"down", "up"}).Draw(t, "way")
			for range 30 {
				if way == "down" && r.down(frame.Data, size) == Carried || way != "down" && r.up(frame.Data, size) == Carried {
					carried += size &^ 1
				}
			}
			spent := session.Spend{CreditVersion: session.Version(rapid.IntRange(0, 3).Draw(t, "credit")), Bytes: rapid.Uint64Range(0, 99).Draw(t, "spent")}
			r.hear(radio.Report{Acknowledged: r.counter, Spent: spent})
		}
		if carried > 2*allowance+overdraft+slowedBitsPerS/8/4+2*session.MTU {
			t.Fatalf("%d bytes are carried", carried)
		}
	})
}

func TestCreditStopsOnThePhonesWordOrTheHomesUntilTheAllowanceChanges(t *testing.T) {
	for who, tell := range map[string]func(*replica){
		"the phone": func(r *replica) {
			r.hear(radio.Report{Spent: session.Spend{CreditVersion: 1, Bytes: 1000, ShortOf: 1500}})
		},
		"the home": func(r *replica) { r.Inherit(session.Spend{CreditVersion: 1, Bytes: 1500}) },
	} {
		r := newReplica(1500)
		tell(r)
		if r.up(frame.Voice, 20) != Refused || r.up(frame.Data, 20) != Refused || r.down(frame.Data, 20) != Refused {
			t.Fatalf("it carries a packet after word from %s", who)
		}
		r.held.Profile.AllowanceBytes += 500
		r.Follow(&r.held)
		if r.up(frame.Data, 500) != Carried {
			t.Errorf("after a top-up, %+v is spent", r.Spent())
		}
	}
}

func TestAReadingHasTheGreatestOfEachGatewaysCount(t *testing.T) {
	r := newReplica(0)
	first, second := frame.GatewayIncarnation(5<<16, 1), frame.GatewayIncarnation(5<<16+1, 1)
	for _, ack := range []frame.Ack{{By: first, Credit: 1, Taken: 900}, {By: second, Credit: 1, Taken: 70}, {By: first, Credit: 1, Taken: 800}} {
		r.Acknowledged(&ack)
	}
	lie := frame.Ack{By: first, Credit: 1, Taken: 5}
	r.hear(radio.Report{Counts: []session.Count{lie.Receipt(r.held.ID, 0)}})
	if got := r.word(session.GatewayReceipt); len(got) != 2 || got[uint64(first)] != 900 || got[uint64(second)] != 70 {
		t.Errorf("it has %v", got)
	}
}

func TestUplinkToPhonesIsWitnessedByClassWithItsRepeats(t *testing.T) {
	r := newReplica(0)
	r.up(frame.Voice, 80)
	r.up(frame.Voice, 80)
	r.up(frame.Data, 500)
	r.Uplink(r.now, &frame.Packet{Class: frame.Data, Size: 700}, 1, false)
	word := r.word(session.CarriedToPhones)
	if len(word) != 2 || word[session.VoiceShare] != 160 || word[session.DataShare(2)] != 500 {
		t.Errorf("its word is %v", word)
	}
}

func TestWhatFollowsAPhonesLastReportIsAddedToItsCountOfUplinkToPhones(t *testing.T) {
	r := newReplica(0)
	r.up(frame.Voice, 80)
	r.hear(radio.Report{Counts: []session.Count{{Account: session.Account{Session: r.held.ID}, Kind: session.SentToPhones, Bytes: 8000}}})
	r.up(frame.Voice, 80)
	if got := r.Reading(&r.held, 0).Counts[0]; got.Kind != session.SentToPhones || got.Bytes != 8080 {
		t.Errorf("it tells of %+v", got)
	}
}

func TestAReadingHasTheLatestReportAndIsUrgentOnlyForFinalCounts(t *testing.T) {
	r := newReplica(0)
	present := session.Count{Account: session.Account{Session: r.held.ID, Credit: 1}, Kind: session.Received, Bytes: 900}
	r.Report(r.held.ID, &radio.Report{Number: 5, Counts: []session.Count{present}}, 0)
	r.Report(r.held.ID, &radio.Report{Number: 4}, 0)
	if !r.Unsaved() || r.Urgent(r.held.ID) {
		t.Fatalf("unsaved is %v, and urgent %v", r.Unsaved(), r.Urgent(r.held.ID))
	}
	reading := r.Reading(&r.held, 0)
	if reading.Report != 5 || len(reading.Counts) != 1 || reading.Counts[0] != present || r.Unsaved() {
		t.Fatalf("got %+v", reading)
	}
	earlier, older := present, present
	earlier.Session, older.Credit = r.held.ID-1, 0
	for _, final := range []session.Count{earlier, older} {
		r.Report(r.held.ID, &radio.Report{Number: 6, Counts: []session.Count{final}}, 0)
		if !r.Urgent(r.held.ID) || reading.Counts[0] != present {
			t.Errorf("%+v waits its turn, or has changed the last reading", final)
		}
	}
}

func TestAFastDownloadIsSavedLongBeforeItsTurn(t *testing.T) {
	r, readings := newReplica(0), 0
	for range 3 * maxUnsavedBytes / 1024 {
		r.down(frame.Data, 1024)
		r.takeAll()
		if r.Urgent(r.held.ID) {
			r.Reading(&r.held, 0)
			readings++
		}
	}
	if readings != 3 {
		t.Errorf("%d readings", readings)
	}
}

func TestThePlanDecidesWhatIsCarried(t *testing.T) {
	for what, c := range map[string]struct {
		profile     session.Profile
		voice, data Outcome
	}{
		"barred":     {session.Profile{Barred: true, Service: session.Service{Voice: true, Data: true}}, Refused, Refused},
		"voice only": {session.Profile{Service: session.Service{Voice: true}}, Carried, Refused},
		"data only":  {session.Profile{Service: session.Service{Data: true}}, Carried, Carried},
		"nothing":    {session.Profile{}, Refused, Refused},
	} {
		r := newReplica(0)
		r.held.Profile = c.profile
		r.Follow(&r.held)
		if r.up(frame.Voice, 80) != c.voice || r.down(frame.Voice, 80) != c.voice || r.up(frame.Data, 80) != c.data || r.down(frame.Data, 80) != c.data {
			t.Errorf("%s: a packet has the wrong outcome", what)
		}
	}
}

func TestDataIsHeldToThePlansRate(t *testing.T) {
	r, carried := newReplica(0), 0
	r.held.Profile.Service.RateBitsPerS = 80_000
	r.Follow(&r.held)
	for range 10_000 {
		r.now = r.now.Add(time.Millisecond)
		if r.up(frame.Data, 100) == Carried {
			carried += 100
		}
	}
	if carried < 100_000 || carried > 102_700 {
		t.Errorf("%d bytes are carried in 10 s", carried)
	}
}

func TestAReplicaThatHasCarriedNothingPassesOnWhatIsOpenToPhones(t *testing.T) {
	r := newReplica(1e6)
	for number, open := range []uint64{500, 0} {
		r.Report(r.held.ID, &radio.Report{Number: uint32(number), Open: radio.Open{Credit: 1, Bytes: open, ToPhones: open}}, 0)
		want := session.Count{
			Account: session.Account{Session: r.held.ID, Credit: 1}, Kind: session.Unconfirmed,
			Receiver: session.ToPhones, Bytes: session.UnreportedFigure(uint32(number), open),
		}
		if counts := r.Reading(&r.held, 0).Counts; !slices.Contains(counts, want) {
			t.Errorf("with %d bytes open, its reading has %+v", open, counts)
		}
	}
}

// Bug 900.
func TestTheHomeIsToldAtOnceWhenTheGraceBegins(t *testing.T) {
	for spent, want := range map[uint64]bool{999: false, 1000: true} {
		r := newReplica(1000 + session.GraceBytes)
		r.held.Profile.Grace = true
		r.Follow(&r.held)
		r.hear(radio.Report{Spent: session.Spend{CreditVersion: 1, Bytes: spent}})
		if r.Urgent(r.held.ID) != want {
			t.Errorf("with %d of 1000 spent, urgent is %v", spent, !want)
		}
	}
}

// Bug 946.
func TestNothingIsHeldForThePacketThatDidNotFit(t *testing.T) {
	r := newReplica(1000)
	unreported := func() uint64 {
		_, bytes := session.SplitUnreported(r.word(session.Unreported)[2])
		return bytes
	}
	r.down(frame.Data, 1300)
	before := unreported()
	r.hear(radio.Report{Spent: session.Spend{CreditVersion: 1, ShortOf: 1000}})
	stopped := unreported()
	r.held.Profile.AllowanceBytes += 5000
	r.Follow(&r.held)
	r.down(frame.Data, 500)
	if toppedUp := unreported(); before != 1300 || stopped != 0 || toppedUp < 500 {
		t.Errorf("%d bytes are unreported, %d once it has stopped, and %d after a top-up", before, stopped, toppedUp)
	}
}
