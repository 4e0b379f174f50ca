package session

import (
	"cmp"
	"math"

	"baton/internal/base/wire"
)

// Version numbers a subscriber's profiles from 1. It only rises.
type Version uint32

// Service is what a plan allows.
type Service struct {
	Voice bool // packets marked Expedited Forwarding, up to the voice rate
	Data  bool // all other packets
	// These three came with level 4.
	FreeDestinations bool  // traffic with the federation's free destinations is exempt: see Free
	ListedVoice      bool  // only traffic with the federation's voice destinations can be voice
	VoiceKbitPerS    uint8 // cap on voice in each direction, from LeastVoiceKbitPerS; zero is the usual one

	RateBitsPerS uint64 // cap on data in each direction; zero is none
	// UnansweredBytes is how much a phone pays for from all the phones and hosts that it has not answered. Zero is the default.
	UnansweredBytes uint64
}

// GraceBytes is how much may pass a balance at full speed, under a plan that slows a prepaid subscriber.
const GraceBytes = 512 << 10

// LeastVoiceKbitPerS is the lowest cap on voice. The headers of 50 packets a second take as much.
const LeastVoiceKbitPerS = 16

// NarrowsVoice reports whether the plan takes fewer marked packets for voice than a gateway does.
func (s *Service) NarrowsVoice() bool { return s.ListedVoice || s.VoiceKbitPerS != 0 }

// MostUnanswered returns UnansweredBytes, or its default.
func (s *Service) MostUnanswered() uint64 { return cmp.Or(s.UnansweredBytes, 1_000_000) }

// SlowTo caps data at a rate, unless the cap is lower.
func (s *Service) SlowTo(bitsPerS uint64) {
	s.RateBitsPerS = min(cmp.Or(s.RateBitsPerS, bitsPerS), bitsPerS)
}

// SlowVoiceTo caps voice as near to a rate as a cap can be, unless the cap is lower.
func (s *Service) SlowVoiceTo(bitsPerS uint64) {
	if kbitPerS := max(bitsPerS/1000, LeastVoiceKbitPerS); kbitPerS <= uint64(cmp.Or(s.VoiceKbitPerS, math.MaxUint8)) {
		s.VoiceKbitPerS = uint8(kbitPerS)
	}
}

// AmpleCreditBytes is the least with which a prepaid UE is rescued below level 5.
const AmpleCreditBytes = 64 << 20

// Profile is what a core must know to decide whether to carry a packet.
type Profile struct {
	Version Version
	Barred  bool
	Prepaid bool
	// Grace, from level 5, says that the last GraceBytes of the allowance are past the balance. The home then slows
	// the session, so to run out of that allowance is only a pause.
	Grace bool
	// Held, from level 5, says that the home keeps credit back until it has heard from a core, so the allowance is likely to rise.
	Held    bool
	Service Service
	// AllowanceBytes is all that this session may spend under CreditVersion: what was paid, less the most that
	// earlier sessions may have spent. A top-up raises it; setting the balance starts a new CreditVersion.
	AllowanceBytes uint64
	CreditVersion  Version
	// RatingVersion, from level 6, is the version at which a month or a bundle last began or ended, if that is later than
	// CreditVersion. The allowance and the spend run on through it. It is zero for a phone that has not said that it knows it.
	RatingVersion Version
	Remainder     Remainder // zero unless RatingVersion is set
}

// Remainder is what a month or a bundle that has just ended will still pay for. The allowance has lost all of that, while the spend
// has bytes that are yet to be charged to it. Only the phone knows how many, so it adds them to its allowance until the home does.
type Remainder struct {
	Rating Version // the one before the profile's
	// Of the bytes that the session has carried under that version, it pays for so many Bytes after the first From.
	Bytes uint32
	From  uint64
}

// Pays returns by how much the allowance will rise, if so many bytes were carried under a version.
func (r *Remainder) Pays(rating Version, carried uint64) uint64 {
	if rating != r.Rating {
		return 0
	}
	return min(carried-min(carried, r.From), uint64(r.Bytes))
}

// MostAllowed returns the allowance with all that it may rise by. That is what a core can hold a phone to.
func (p *Profile) MostAllowed() uint64 { return p.AllowanceBytes + uint64(p.Remainder.Bytes) }

// Rating returns the version under which the bytes that the profile allows are counted. It tells their home which credit pays.
func (p *Profile) Rating() Version { return max(p.CreditVersion, p.RatingVersion) }

// Code implements wire.Coder.
func (s *Service) Code(c *wire.Codec) { s.codeWith(c, new(Profile)) }

// codeWith also codes a profile's Grace and Held, in bits that a phone of level 4 ignores, and any RatingVersion and Remainder.
func (s *Service) codeWith(c *wire.Codec, p *Profile) {
	s.codeVoice(c)
	// Stored streams have no format to go by, so a second bit beside Data says whether UnansweredBytes follows.
	const data, unanswered, free, listed, grace, held, rated, remains = 1, 2, 4, 8, 16, 32, 64, 128
	var bits uint8
	if s.Data {
		bits = data
	}
	if s.UnansweredBytes != 0 {
		bits |= unanswered
	}
	if s.FreeDestinations {
		bits |= free
	}
	if s.ListedVoice {
		bits |= listed
	}
	if p.Grace {
		bits |= grace
	}
	if p.Held {
		bits |= held
	}
	if p.RatingVersion != 0 {
		bits |= rated
	}
	if p.Remainder != (Remainder{}) {
		bits |= remains
	}
	wire.Int(c, &bits)
	if c.Reading() {
		p.Grace, p.Held, p.RatingVersion, p.Remainder = bits&grace != 0, bits&held != 0, 0, Remainder{}
		s.Data, s.FreeDestinations, s.ListedVoice, s.UnansweredBytes = bits&data != 0, bits&free != 0, bits&listed != 0, 0
	}
	wire.Int(c, &s.RateBitsPerS)
	if bits&unanswered != 0 {
		wire.Int(c, &s.UnansweredBytes)
	}
	if bits&rated != 0 {
		wire.Int(c, &p.RatingVersion)
	}
	if bits&remains != 0 {
		wire.Int(c, &p.Remainder.Rating)
		wire.Int(c, &p.Remainder.Bytes)
		wire.Int(c, &p.Remainder.From)
	}
}

// codeVoice codes Voice and its cap as one number, which a phone of level 3 reads as a flag. A plan without voice has no cap.
func (s *Service) codeVoice(c *wire.Codec) {
	const none, uncapped = 0, 1
	var voice uint8
	if s.Voice {
		voice = max(s.VoiceKbitPerS, uncapped)
	}
	wire.Int(c, &voice)
	if !c.Reading() {
		return
	}
	s.Voice, s.VoiceKbitPerS = voice != none, voice
	if voice == uncapped {
		s.VoiceKbitPerS = 0
	}
}

// Code implements wire.Coder.
func (p *Profile) Code(c *wire.Codec) {
	wire.Int(c, &p.Version)
	c.Bool(&p.Barred)
	p.Service.codeWith(c, p)
	c.Bool(&p.Prepaid)
	wire.Int(c, &p.AllowanceBytes)
	wire.Int(c, &p.CreditVersion)
}

// Spend is how much of its allowance a session is known to have used: bytes that their receivers have taken. It only rises.
type Spend struct {
	CreditVersion Version
	Bytes         uint64
	// ShortOf is an allowance whose remainder was too small for a packet, or zero.
	ShortOf uint64
}

// Code implements wire.Coder.
func (s *Spend) Code(c *wire.Codec) {
	wire.Int(c, &s.CreditVersion)
	wire.Int(c, &s.Bytes)
	wire.Int(c, &s.ShortOf)
}

// Under returns the bytes that count against credit version v.
func (s Spend) Under(v Version) uint64 {
	if s.CreditVersion != v {
		return 0
	}
	return s.Bytes
}

// Plus adds more. Spending under an older credit version is forgotten.
func (s Spend) Plus(more Spend) Spend {
	sum := s.Max(more)
	sum.Bytes = s.Under(sum.CreditVersion) + more.Under(sum.CreditVersion)
	return sum
}

// Max returns the later of two readings of one count.
func (s Spend) Max(other Spend) Spend {
	switch {
	case s.CreditVersion > other.CreditVersion:
		return s
	case s.CreditVersion < other.CreditVersion:
		return other
	}
	return Spend{s.CreditVersion, max(s.Bytes, other.Bytes), max(s.ShortOf, other.ShortOf)}
}
