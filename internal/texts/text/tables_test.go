package text

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/warthog618/sms/encoding/gsm7"
	"github.com/warthog618/sms/encoding/gsm7/charset"
	"github.com/warthog618/sms/encoding/tpdu"
	"pgregory.net/rapid"
)

// byTrial tries every pair of tables, as 0.8.0 does. Replicas of both releases must take the same segments.
func byTrial(body string, place tpdu.InformationElement) (t tpdu.TPDU, fits bool) {
	for locking := range charset.End {
		for single := range charset.End {
			t.SetUDH(slices.Concat(tpdu.UserDataHeader{place}, nationalTable(SingleShift, single), nationalTable(LockingShift, locking)))
			septets, err := gsm7.Encode([]byte(body), gsm7.WithCharset(locking), gsm7.WithExtCharset(single))
			if t.UD = septets; err == nil && len(septets) <= t.UDBlockSize() {
				return t, true
			}
		}
	}
	return t, false
}

func TestOnePassChoosesTheTablesThatTrialsWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		language := rapid.IntRange(0, charset.End-1)
		alphabet := slices.Sorted(maps.Keys(charset.NewEncoder(language.Draw(t, "locking"))))
		rare := append(slices.Sorted(maps.Keys(charset.NewExtEncoder(language.Draw(t, "single")))), '’')
		body := strings.Repeat(string(rapid.SampledFrom(alphabet).Draw(t, "filler")), rapid.SampledFrom([]int{0, 60, 135, 140, 145}).Draw(t, "length")) +
			rapid.StringOfN(rapid.SampledFrom(alphabet), 0, 8, -1).Draw(t, "common") + rapid.StringOfN(rapid.SampledFrom(rare), 0, 3, -1).Draw(t, "rare")
		l := Letter{Body: strings.ReplaceAll(body, escape, ""), Header: Header{Count: 2, LongReference: rapid.Bool().Draw(t, "long")}}
		got, fits := l.segmentSMS(tpdu.TPDU{})
		want, inSeptets := byTrial(l.Body, got.UDH[0])
		sameHeader := slices.EqualFunc(got.UDH, want.UDH, func(a, b tpdu.InformationElement) bool { return a.ID == b.ID && slices.Equal(a.Data, b.Data) })
		if isWide := got.DCS&tpdu.DcsUCS2Data != 0; isWide == inSeptets || inSeptets && (!fits || !sameHeader || !slices.Equal(got.UD, want.UD)) {
			t.Fatalf("it is %+v, and by trial %+v", got, want)
		}
	})
}

// Bug 4091. Each trial of a pair of tables allocates, so this counts them.
func TestASegmentThatNoTableHasIsNotTriedInEach(t *testing.T) {
	for _, body := range []string{"until noon tomorrow, by the harbour master’s word", strings.Repeat("a", 154)} {
		p := Part{Count: 2, Body: body}
		if allocations := testing.AllocsPerRun(10, func() { SegmentOf(&p, false) }); allocations > 4*float64(charset.End) {
			t.Errorf("%q takes %v allocations", body, allocations)
		}
	}
}
