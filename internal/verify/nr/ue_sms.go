package nr

import (
	"slices"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"
	library "github.com/warthog618/sms"
	"github.com/warthog618/sms/encoding/tpdu"

	"baton/internal/texts/sms"
	"baton/internal/texts/text"
)

// submitWait stands for TR1M, after which a UE sends an SMS again.
const submitWait = 3 * time.Second

// Texting is a UE's messaging. Only a UE with an OnLetter asks for SMS over NAS.
type Texting struct {
	// OnLetter is given each whole text, and each report, with the label that SendText was given. Letters have no Number.
	OnLetter func(*text.Letter)
	// OnSent is told that the network has taken all of a text, or else the RP cause for which it has refused it.
	OnSent func(label string, cause uint8)
	// Intercept sees each CP message first. If it returns true, the UE leaves the answers to its caller, which has SaySMS.
	Intercept func(*sms.Message) bool

	unconfirmed int // its acknowledgements of which the network has not said that it heard them
	outbox      []submit
	*references
	tries uint8 // counts its RP-DATA, and is the reference of the last
}

// references is on the SIM.
type references struct {
	reference uint8 // the last TP-MR
	labels    map[uint8]string
	partial   map[group][]*tpdu.TPDU // it has acknowledged these, and so has stored them
}

func (u *UE) openReferences() *references {
	if u.references == nil {
		u.references = &references{labels: map[uint8]string{}}
	}
	return u.references
}

// TakeSIMOf has the UE go on with another's TP-MR and stored SMS.
func (u *UE) TakeSIMOf(other *UE) { u.references = other.openReferences() }

type submit struct {
	tpdu.TPDU
	label string
	last  bool
}

// group names the SMS of one long text.
type group struct {
	from             string
	reference, count int
}

// SendText sends a text, an SMS at a time, and repeats each until the network takes it or refuses it for good.
func (u *UE) SendText(to text.Address, body, label string, terms text.Terms) {
	template := tpdu.TPDU{Direction: tpdu.MO, FirstOctet: tpdu.FirstOctet(tpdu.MtSubmit), DA: sms.AddressOf(to)}
	if terms.Validity != 0 {
		template.SetVP(tpdu.ValidityPeriod{Format: tpdu.VpfRelative, Duration: terms.Validity})
	}
	idle, segments := len(u.outbox) == 0, text.Segment(template, body, u.openReferences().reference)
	for i, t := range segments {
		u.reference++
		t.MR = u.reference
		last := i+1 == len(segments)
		if last && terms.WantsReport {
			t.FirstOctet |= tpdu.FoSRR
		}
		u.outbox = append(u.outbox, submit{t, label, last})
	}
	u.labels[u.reference] = label
	if idle {
		u.submit()
	}
}

// Doubts changes between two letters only if an acknowledgement of the UE's can have been lost:
// on the radio, or with a context that no edge has any more, as a new challenge shows.
func (u *UE) Doubts() uint64 { return u.SQN<<16 + uint64(u.unconfirmed) }

// UnsentSMS returns how many the network has yet to take.
func (u *UE) UnsentSMS() int { return len(u.outbox) }

func (u *UE) submit() {
	u.tries++
	if len(u.outbox) == 0 {
		return
	}
	wait, try := reconnectWait, u.tries
	switch next := &u.outbox[0]; {
	case u.Settled() && u.secured:
		u.SaySMS(&sms.Message{Kind: sms.Data, Transaction: try % 7, Reference: try, TPDU: u.network.must(next.MarshalBinary())})
		next.FirstOctet |= tpdu.FoRD
		wait = submitWait
	case u.on && u.rrc == nil:
		u.wake(ie.SvcType_Signalling)
	}
	u.network.Clock.After(wait, func() {
		if u.tries == try {
			u.submit()
		}
	})
}

// SaySMS sends one CP message.
func (u *UE) SaySMS(m *sms.Message) {
	u.say(&nas.ULNASTransport{
		PayloadCntrType: &ie.PayloadCntrType{Value: ie.PayloadCntrType_SMS},
		PayloadCntr:     &ie.PayloadCntr{Pct: ie.PayloadCntrType_SMS, Contents: m.Encode(true)},
	})
}

func (u *UE) hearSMS(container []byte) {
	m, err := sms.Decode(container, false)
	switch {
	case err != nil:
		u.network.fault("%v: SMS container %x: %w", u.IMSI, container, err)
		return
	case u.Intercept != nil && u.Intercept(m):
		return
	case m.Kind == sms.Heard:
		if !m.ToOpener {
			u.unconfirmed--
		}
		return
	}
	u.SaySMS(m.Answer(sms.Heard, 0))
	switch {
	case m.Kind == sms.Data:
		u.takeTPDU(m.TPDU)
		u.unconfirmed++
		u.SaySMS(m.Answer(sms.Accepted, 0))
	case len(u.outbox) > 0 && m.Reference == u.tries && !sms.IsTemporary(m.Cause):
		end := 0
		if m.Kind == sms.Rejected {
			end = slices.IndexFunc(u.outbox, func(s submit) bool { return s.last })
		}
		done := u.outbox[end]
		u.outbox = u.outbox[end+1:]
		if done.last && u.OnSent != nil {
			u.OnSent(done.label, m.Cause)
		}
		u.submit()
	}
}

func (u *UE) takeTPDU(b []byte) {
	t, ok := sms.Unmarshal(b, tpdu.MT)
	switch {
	case !ok || u.OnLetter == nil:
		u.network.fault("%v: TPDU %x is malformed, or was not asked for", u.IMSI, b)
		return
	case t.SmsType() == tpdu.SmsStatusReport:
		u.OnLetter(&text.Letter{To: text.Address(t.RA.Addr), Outcome: sms.OutcomeOf(t.ST), Label: u.openReferences().labels[t.MR]})
		return
	}
	whole := []*tpdu.TPDU{t}
	if count, number, reference, long := t.ConcatInfo(); long {
		whole = u.collect(group{t.OA.Addr, reference, count}, number, t)
	}
	if whole != nil {
		u.OnLetter(&text.Letter{From: text.Address(t.OA.Addr), UnixMs: t.SCTS.UnixMilli(), Body: string(u.network.must(library.Decode(whole)))})
	}
}

// collect returns a long text's SMS once it has them all. Its first SMS begins it anew, in case an earlier text has left some.
func (u *UE) collect(g group, number int, t *tpdu.TPDU) []*tpdu.TPDU {
	if u.openReferences().partial == nil {
		u.partial = map[group][]*tpdu.TPDU{}
	}
	if u.partial[g] == nil || number == 1 {
		u.partial[g] = make([]*tpdu.TPDU, g.count)
	}
	parts := u.partial[g]
	parts[number-1] = t
	if slices.Contains(parts, nil) {
		return nil
	}
	delete(u.partial, g)
	return parts
}
