package edge_test

import (
	"fmt"
	"slices"
	"time"

	"baton/internal/edge/edgetest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/texts/sms"
	"baton/internal/texts/text"
)

// texter is a UE with a number, and what it has been told.
type texter struct {
	*phone
	number  text.Address
	got     []string // bodies, and each report's label and outcome
	answers []uint8
}

func (r *rig) texter(at *cell) *texter {
	t := &texter{number: text.Address(fmt.Sprint(15550000 + len(r.phones)))}
	var terms admin.Subscriber
	copy(terms.MSISDN[:], t.number)
	t.phone = r.provisioned(1, terms)[0]
	t.OnSent = func(_ string, cause uint8) { t.answers = append(t.answers, cause) }
	t.OnLetter = func(l *text.Letter) { t.got = append(t.got, l.Body+l.Label+l.Outcome.String()) }
	r.switchOn(t.phone, at)
	return t
}

func (r *rig) requireLetters(t *texter, limit time.Duration, want ...string) {
	r.Helper()
	r.Await(limit, "the letters arrive", func() bool { return len(t.got) >= len(want) })
	r.wait(2 * second)
	r.require(slices.Equal(t.got, want), "the UE has %q, and not %q", t.got, want)
}

func (r *rig) requireBilledSMS(want ...uint32) {
	r.Helper()
	var got []uint32
	for _, c := range edgetest.Ask(r.World, home, admin.ReadLedger{Limit: admin.MaxBatch}).Records {
		if c.Usage.Kind == session.UsageText {
			got = append(got, c.Usage.Units)
		}
	}
	r.require(slices.Equal(got, want), "the texts are billed as %v SMS, and not %v", got, want)
}

// refuse has a UE answer its SMS with RP-ERROR, once it has taken so many. It counts those that it is sent.
func (t *texter) refuse(after int, cause *uint8) (sent *int) {
	sent = new(int)
	t.Intercept = func(m *sms.Message) bool {
		if m.Kind != sms.Data {
			return false
		}
		*sent++
		refuses := *sent > after && *cause != 0
		if refuses {
			t.SaySMS(m.Answer(sms.Heard, 0))
			t.SaySMS(m.Answer(sms.Rejected, *cause))
		}
		return refuses
	}
	return sent
}
