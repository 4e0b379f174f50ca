package federation

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"baton/internal/base/yamlfile"
)

// MaxPartners bounds File.Partners.
const MaxPartners = 64

const maxPartnerName = 32

// Partner is a roaming agreement with another carrier, which keeps its SIMs' keys. Stored subscribers and records
// are known as a partner's by their IMSIs, so its name and its network never change, and it is never removed.
type Partner struct {
	Name string `yaml:"name" json:"name"`                     // the partner's name, which cannot change
	MCC  string `yaml:"mcc" json:"mcc"`                       // its mobile country code
	MNC  string `yaml:"mnc" json:"mnc"`                       // its mobile network code
	AUSF string `yaml:"ausf,omitempty" json:"ausf,omitempty"` // the API root of its Nausf_UEAuthentication, with plain http only to a private address; with none, its subscribers can no longer register
	Plan string `yaml:"plan" json:"plan"`                     // the plan that each of its subscribers is given when it first registers
}

// Network returns MCC-MNC.
func (p *Partner) Network() string { return p.MCC + "-" + p.MNC }

// Prefix returns the digits that its IMSIs begin with.
func (p *Partner) Prefix() string { return p.MCC + p.MNC }

// Has reports whether an IMSI is one of its subscribers'.
func (p *Partner) Has(imsi string) bool {
	msin, ok := strings.CutPrefix(imsi, p.Prefix())
	return ok && msin != ""
}

// PartnerNamed returns a partner, or nil.
func (f *File) PartnerNamed(name string) *Partner {
	return f.partner(func(p Partner) bool { return p.Name == name })
}

// PartnerOf returns the partner that has an IMSI, or nil.
func (f *File) PartnerOf(imsi string) *Partner {
	return f.partner(func(p Partner) bool { return p.Has(imsi) })
}

// PartnerIn returns the partner with that MCC-MNC, or nil.
func (f *File) PartnerIn(network string) *Partner {
	return f.partner(func(p Partner) bool { return p.Network() == network })
}

func (f *File) partner(wanted func(Partner) bool) *Partner {
	if i := slices.IndexFunc(f.Partners, wanted); i >= 0 {
		return &f.Partners[i]
	}
	return nil
}

func (f *File) validatePartners() error {
	for i := range f.Partners {
		if err := f.validatePartner(&f.Partners[i], f.Partners[:i]); err != nil {
			return yamlfile.At(err, "partners", i)
		}
	}
	return nil
}

func (f *File) validatePartner(p *Partner, earlier []Partner) error {
	sharesIMSIs := func(other Partner) bool {
		return strings.HasPrefix(p.Prefix(), other.Prefix()) || strings.HasPrefix(other.Prefix(), p.Prefix())
	}
	switch {
	case len(earlier) == MaxPartners:
		return fmt.Errorf("there can be %d partners at most", MaxPartners)
	case !namePattern.MatchString(p.Name) || len(p.Name) > maxPartnerName:
		return fmt.Errorf("the partner's name %.40q must be up to %d small letters, digits and hyphens, with a letter first", p.Name, maxPartnerName)
	case f.PartnerNamed(p.Name) != p:
		return fmt.Errorf("two partners are named %s", p.Name)
	case !mccPattern.MatchString(p.MCC) || !mncPattern.MatchString(p.MNC):
		return fmt.Errorf("%s needs an mcc of 3 digits, and an mnc of 2 or 3; keep leading zeros", p.Name)
	case sharesIMSIs(Partner{MCC: f.MCC, MNC: f.MNC}) || slices.ContainsFunc(earlier, sharesIMSIs):
		return fmt.Errorf("the IMSIs of %s, which begin with %s, could also be this federation's or another partner's", p.Name, p.Prefix())
	case p.Plan == "":
		return fmt.Errorf("%s needs a plan", p.Name)
	case p.AUSF == "":
		return nil
	}
	if err := validateAUSF(p.AUSF); err != nil {
		return fmt.Errorf("the ausf of %s %w", p.Name, err)
	}
	return nil
}

func validateAUSF(root string) error {
	u, err := url.Parse(root)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Hostname() == "" || u.User != nil || strings.ContainsAny(root, "?#") {
		return errors.New("must be like https://ausf.example.net:8443")
	}
	host, _ := netip.ParseAddr(u.Hostname()) // a name is neither of these
	if u.Scheme == "http" && !host.IsLoopback() && !host.IsPrivate() {
		return errors.New("sends keys, so it needs https unless it has a private IP address")
	}
	return nil
}

// KeepsPartners fails if f lacks a partner of an earlier file.
func (f *File) KeepsPartners(old *File) error {
	for _, was := range old.Partners {
		if is := f.PartnerNamed(was.Name); is == nil || is.Network() != was.Network() {
			return fmt.Errorf("the partner %s must stay, as %s, for its subscribers and their records; to end the agreement, remove its ausf", was.Name, was.Network())
		}
	}
	return nil
}
