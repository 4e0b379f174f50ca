package smpp

import (
	"cmp"
	"strings"
	"unicode"

	"github.com/warthog618/sms/encoding/tpdu"
	"golang.org/x/text/encoding/charmap"

	"baton/internal/operator/api/model"
	"baton/internal/texts/text"
)

// A handset decodes each SMS of a long text by itself. An SMPP client such as Kannel knows no national tables, and joins only parts
// whose headers agree and that are all in UCS-2 or all not. So a segment that the GSM alphabet cannot carry goes in Latin-1,
// and if that cannot either, its whole text goes in UCS-2.

// maxShortMessage is the most that short_message holds (5.2.21).
const maxShortMessage = 254

// longText is what the segments of one text have in common.
type longText struct {
	from, to string
	group    uint16
	count    uint8
}

func longTextOf(l *model.Letter) longText {
	return longText{l.From, l.To, l.Segment.Group, l.Segment.Count}
}

// inPlainGSM reports whether an SMS is in the GSM alphabet, with only its place in its header.
func inPlainGSM(t *tpdu.TPDU) bool { return t.DCS&tpdu.DcsUCS2Data == 0 && len(t.UDH) == 1 }

func isLatin1(s string) bool {
	return !strings.ContainsFunc(s, func(r rune) bool { return r > unicode.MaxLatin1 })
}

func letterOf(l *model.Letter) text.Letter {
	letter, _ := text.SegmentOf(new(l.Segment.Part(l.Text)), l.Segment.LongReference) // the home took it only because it fits
	letter.Flash = l.Flash
	return letter
}

// wholeTexts leaves to the next page a long text that the end of this one has cut, unless the page has nothing else.
func wholeTexts(page []model.Letter) []model.Letter {
	if len(page) == 0 {
		return page
	}
	last, end := &page[len(page)-1], len(page)
	if last.Segment == nil || last.Segment.Number == last.Segment.Count {
		return page
	}
	for end > 0 && page[end-1].Segment != nil && longTextOf(&page[end-1]) == longTextOf(last) {
		end--
	}
	return page[:cmp.Or(end, len(page))]
}

// widened returns the long texts of a page that need UCS-2, though their sender did not use it.
func widened(letters []model.Letter) map[longText]bool {
	wide := map[longText]bool{}
	for i := range letters {
		if l := &letters[i]; l.Segment != nil && l.Segment.UTF16 == nil && (l.Flash || !isLatin1(l.Text)) { // Latin-1 has no message class
			if segment := letterOf(l); !inPlainGSM(&segment.SMS(tpdu.TPDU{})[0]) {
				wide[longTextOf(l)] = true
			}
		}
	}
	return wide
}

// recode gives the SMS of a segment a coding that its client can join with the others.
func recode(t *tpdu.TPDU, segment *text.Letter, wide bool) {
	if segment.Wide || !wide && inPlainGSM(t) {
		return
	}
	t.UDH = t.UDH[:1]
	if wide {
		t.DCS, t.UD = t.DCS|tpdu.DcsUCS2Data, segment.UTF16()
		return
	}
	t.DCS = codingLatin1
	t.UD, _ = charmap.ISO8859_1.NewEncoder().Bytes([]byte(segment.Body)) // or it would be wide
}
