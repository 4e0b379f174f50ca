package text

import (
	"strings"
	"unicode/utf8"

	"github.com/warthog618/sms/encoding/gsm7/charset"
	"github.com/warthog618/sms/encoding/tpdu"
	"github.com/warthog618/sms/encoding/ucs2"
	"golang.org/x/text/encoding/unicode"
)

// The library makes its tables on first use, with no lock. So they are all made here, before any goroutine runs.
func init() {
	charset.DefaultEncoder()
	charset.DefaultExtEncoder()
	for language := range charset.End {
		charset.NewDecoder(language)
		charset.NewEncoder(language)
		charset.NewExtEncoder(language)
	}
}

// escape is a character that the library would take for the GSM alphabet's escape.
const escape = "\x1b"

// Segment returns the SMS that carry a body, each otherwise like template: in the GSM alphabet if that has all its characters, or else in UTF-16.
func Segment(template tpdu.TPDU, body string, group uint8) []tpdu.TPDU {
	data, _, alphabet := tpdu.EncodeUserData([]byte(body))
	if alphabet == tpdu.AlphaUCS2 || strings.Contains(body, escape) {
		data = ucs2.Encode([]rune(body))
		template.DCS |= tpdu.DcsUCS2Data
	}
	if len(data) == 0 {
		return []tpdu.TPDU{template}
	}
	return template.Segment(data, tpdu.WithConcatRef(fixed(group)))
}

// fixed is a tpdu.Counter that does not count.
type fixed uint8

func (f fixed) Count() int { return int(f) }

// Segments returns how many SMS a body takes, which is what it is billed as.
func Segments(body string) int {
	const alwaysFits = 70
	if len(body) <= alwaysFits {
		return 1
	}
	return len(Segment(tpdu.TPDU{}, body, 0))
}

// Join returns the UTF-8 of a text's parts, which must be in order. What is not a character becomes U+FFFD.
func Join(parts []Part) string {
	var whole strings.Builder
	var wide string // a run of wide parts is decoded as one, since a surrogate pair may span two
	for i := range parts {
		if !parts[i].Wide {
			whole.WriteString(parts[i].Body)
			continue
		}
		wide += parts[i].Body
		if i+1 == len(parts) || !parts[i+1].Wide {
			decoded, _ := unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewDecoder().String(wide) // it replaces, and never fails
			whole.WriteString(decoded)
			wide = ""
		}
	}
	return strings.ToValidUTF8(whole.String(), "\uFFFD")
}

// IsOneSMS reports whether a part fits one SMS of a long text, so that MaxSegments of them are within the limits.
func IsOneSMS(p *Part) bool {
	const wideBytes = 140
	if p.Wide {
		return len(p.Body) <= wideBytes
	}
	return utf8.RuneCountInString(p.Body) <= 160 && len(p.Body) <= MaxBodyBytes/MaxSegments
}
