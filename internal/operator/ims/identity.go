package ims

import (
	"encoding/xml"
	"strings"

	"baton/internal/model/session"
)

// A subscriber has the identities of a USIM with no ISIM (TS 23.003 13.3, 13.4B), and those of its number:
//
//	private  IMSI@DOMAIN
//	public   sip:+NUMBER@DOMAIN, tel:+NUMBER and sip:IMSI@DOMAIN, which all register together

// identity names a subscriber by one of its two.
type identity struct {
	imsi   session.IMSI
	number session.MSISDN
}

func (h *hss) privateIdentity(imsi session.IMSI) string { return imsi.String() + "@" + h.domain }

// publicIdentities lists the default one first.
func (h *hss) publicIdentities(imsi session.IMSI, number session.MSISDN) (all []string) {
	if number.Key() != 0 {
		all = []string{"sip:+" + number.String() + "@" + h.domain, "tel:+" + number.String()}
	}
	return append(all, "sip:"+h.privateIdentity(imsi))
}

// parsePrivate returns the zero identity for one that no subscriber can have. So does parsePublic.
func (h *hss) parsePrivate(text string) identity {
	user, domain, _ := strings.Cut(text, "@")
	imsi, err := session.ParseIMSI(user)
	if err != nil || !strings.EqualFold(domain, h.domain) {
		return identity{}
	}
	return identity{imsi: imsi}
}

var visualSeparators = strings.NewReplacer("-", "", ".", "", "(", "", ")", "") // RFC 3966 5.1.1

func (h *hss) parsePublic(uri string) identity {
	scheme, rest, _ := strings.Cut(strings.ToLower(uri), ":")
	user, domain, _ := strings.Cut(rest, "@")
	user, _, _ = strings.Cut(user, ";")
	domain, _, _ = strings.Cut(domain, ";")
	digits, isNumber := strings.CutPrefix(user, "+")
	isOwnSIP := (scheme == "sip" || scheme == "sips") && domain == h.domain
	switch number, err := session.ParseMSISDN(visualSeparators.Replace(digits)); {
	case isOwnSIP && !isNumber:
		return h.parsePrivate(user + "@" + domain)
	case (isOwnSIP || scheme == "tel") && isNumber && err == nil && number == number.International():
		return identity{number: number}
	}
	return identity{}
}

func (s *subscriber) has(id identity) bool {
	return id.imsi == s.IMSI || id.number.Key() != 0 && id.number.Key() == s.Number.Key()
}

// subscription is the user profile of TS 29.228 Annex E.
type subscription struct {
	XMLName xml.Name         `xml:"IMSSubscription"`
	Private string           `xml:"PrivateID"`
	Public  []publicIdentity `xml:"ServiceProfile>PublicIdentity"`
}

type publicIdentity struct {
	Barred   int    `xml:"BarringIndication,omitempty"`
	Identity string `xml:"Identity"`
}

// profile bars the identity that shows the IMSI from all but registration, unless the subscriber has no other.
func (h *hss) profile(imsi session.IMSI, number session.MSISDN) []byte {
	p := subscription{Private: h.privateIdentity(imsi)}
	for _, id := range h.publicIdentities(imsi, number) {
		p.Public = append(p.Public, publicIdentity{Identity: id})
	}
	if last := len(p.Public) - 1; last > 0 {
		p.Public[last].Barred = 1
	}
	text, _ := xml.Marshal(p) // it has only strings and numbers
	return append([]byte(xml.Header), text...)
}
