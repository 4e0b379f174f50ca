package scenario

import (
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"

	"baton/internal/model/session"
)

// The lab's network is the test network of ITU-T E.212.
const (
	MCC = "001"
	MNC = "01"
)

// AmpleBalance is what a prepaid subscriber starts with, in bytes.
const AmpleBalance = 1 << 50

// framesPerCall is the voice frames a second that a phone in a call sends and hears.
const framesPerCall = 100

// Role is what a phone does besides data.
type Role uint8

// The roles.
const (
	Idle      Role = iota
	Call           // with a far end
	LocalCall      // with Phone.Partner
	Silent         // attaches, then is switched off
)

// Subscriber is what the home is told of a subscriber.
type Subscriber struct {
	IMSI      session.IMSI
	K, OPc    [16]byte
	Home      session.CoreID
	Anchor    session.CoreID // zero: the home chooses
	Prepaid   bool
	Emergency bool // see Group
}

// Phone is everything that the scenario fixes about one phone.
type Phone struct {
	Subscriber
	Number      int
	Group       int // an index into Scenario.Groups
	Crowd       int // an index into Plan.Crowds
	Cell        session.Cell
	Role        Role
	Partner     int     // of a LocalCall, in the same crowd; otherwise -1
	DataPerS    float64 // packets a second in each direction; zero for none
	DataToPhone bool    // its uplink data is for one phone of its crowd, and not the far end
	Attached    bool    // before the clock starts
	Seed        uint64  // for its own random choices
}

// Footprint is the phones of one group that start on one core, or one pod's part of them.
type Footprint struct {
	Range
	Group int
	Core  session.CoreID

	part                                int
	local, calls, silent, data, prepaid int
	roles, homes, talkers, payers       permutation
	homeCounts                          []int
	harmonic                            float64 // the sum of 1/k up to data
	firstCrowd, crowds                  int
}

func newFootprint(s *Scenario, group int, core session.CoreID, part int, phones Range) Footprint {
	g, count := &s.Groups[group], phones.Count
	order := func(draw uint64) permutation { return newPermutation(count, hash(s.Seed, draw, uint64(phones.First))) }
	// A share is exact over all the parts together.
	before := 0
	for _, size := range s.partsOf(g)[:part] {
		before += size
	}
	own := func(share Share) int { return share.Of(before+count) - share.Of(before) }
	f := Footprint{
		Range: phones, Group: group, Core: core, part: part,
		local: min(g.LocalCalls.Of(before+count)&^1-g.LocalCalls.Of(before)&^1, count&^1), data: own(g.Data), prepaid: own(g.Prepaid),
		roles: order(drawRole), homes: order(drawHome), talkers: order(drawData), payers: order(drawPrepaid),
		homeCounts: apportion(count, g.Homes),
	}
	f.calls = min(own(g.Calls), count-f.local)
	f.silent = min(own(g.Silent), count-f.local-f.calls)
	f.harmonic = harmonic(f.data)
	return f
}

// harmonic returns the sum of 1/k up to n. Beyond the first terms, the integral is as good.
func harmonic(n int) (sum float64) {
	exact := min(n, 1000)
	for k := range exact {
		sum += 1 / float64(k+1)
	}
	return sum + math.Log((float64(n)+0.5)/(float64(exact)+0.5))
}

// apportion splits n by weight, exactly.
func apportion(n int, weights []Weight) []int {
	var whole, sum, given int
	for _, w := range weights {
		whole += w.Weight
	}
	counts := make([]int, len(weights))
	for i, w := range weights {
		sum += w.Weight
		counts[i] = (n*sum+whole/2)/whole - given
		given += counts[i]
	}
	return counts
}

// frames returns the voice frames a second that the footprint's phones send and hear.
func (f *Footprint) frames() int { return (f.calls + f.local) * framesPerCall }

// crowd deals phones out in pairs by role, which spreads the calls evenly and keeps partners together.
func (f *Footprint) crowd(roleRank int) int { return f.firstCrowd + roleRank/2%f.crowds }

func (p *Plan) footprintOf(phone int) *Footprint {
	return &p.Footprints[sort.Search(len(p.Footprints), func(i int) bool { return p.Footprints[i].First > phone })-1]
}

// GroupOf returns a phone's group.
func (p *Plan) GroupOf(phone int) *Group { return &p.Groups[p.footprintOf(phone).Group] }

// CrowdOf returns the index of the crowd that holds a phone.
func (p *Plan) CrowdOf(phone int) int {
	f := p.footprintOf(phone)
	return f.crowd(f.roles.apply(phone - f.First))
}

// PhonesOf lists a crowd's phones, by number.
func (p *Plan) PhonesOf(crowd int) iter.Seq[Phone] {
	return func(yield func(Phone) bool) {
		for _, index := range p.Crowds[crowd].footprints {
			f := &p.Footprints[index]
			for i := range f.Count {
				if f.crowd(f.roles.apply(i)) == crowd && !yield(p.Phone(f.First+i)) {
					return
				}
			}
		}
	}
}

// Phone returns the phone with that number.
func (p *Plan) Phone(number int) Phone {
	f := p.footprintOf(number)
	i := number - f.First
	rank := f.roles.apply(i)
	phone := Phone{
		Subscriber: p.subscriber(number, p.imsis.apply(number)),
		Number:     number, Group: f.Group, Crowd: f.crowd(rank), Cell: p.CellOf(number).ID, Partner: -1,
		Attached: p.Groups[f.Group].Attached, Seed: hash(p.Seed, drawTraffic, uint64(number)),
	}
	switch {
	case rank < f.local:
		phone.Role, phone.Partner = LocalCall, f.First+f.roles.invert(rank^1)
	case rank < f.local+f.calls:
		phone.Role = Call
	case rank < f.local+f.calls+f.silent:
		phone.Role = Silent
	}
	if k := f.talkers.apply(i); k < f.data {
		phone.DataPerS = float64(f.data) / f.harmonic / float64(k+1)
		phone.DataToPhone = phone.Role != LocalCall && Share(phone.Seed%uint64(Whole)) < p.Groups[f.Group].DataToPhone
	}
	return phone
}

// Balance returns what a subscriber is provisioned with.
func (s *Subscriber) Balance() uint64 {
	if !s.Prepaid || s.Emergency {
		return 0
	}
	return AmpleBalance
}

// EmergencyCentre returns the far end of the emergency callers behind a crowd's route.
func EmergencyCentre(farEnds netip.Prefix) session.Address {
	return session.AddressOf(farEnds.Addr()) + 2
}

// IMSBits is those in which the address of a UE's IMS session differs from its other.
const IMSBits session.Address = 4 << 24

// HasIMS reports whether any group has such sessions.
func (s *Scenario) HasIMS() bool {
	return slices.ContainsFunc(s.Groups, func(g Group) bool { return g.IMS })
}

// Subscriber returns the n-th of Scenario.Subscribers in IMSI order. The phones are scattered among them.
func (p *Plan) Subscriber(n int) Subscriber { return p.subscriber(p.imsis.invert(n), n) }

// subscriber gives one who has no phone the home of one who has, so that homes keep their shares.
func (p *Plan) subscriber(number, msin int) Subscriber {
	f := p.footprintOf(number % p.Phones)
	g, i := &p.Groups[f.Group], number%p.Phones-f.First
	s := Subscriber{Anchor: g.Anchor, Prepaid: f.payers.apply(i) < f.prepaid, Emergency: g.Emergency}
	rank := f.homes.apply(i)
	for h := 0; rank >= 0; h++ {
		s.Home, rank = g.Homes[h].Core, rank-f.homeCounts[h]
	}
	copy(s.IMSI[:], MCC+MNC)
	for d := len(s.IMSI) - 1; d >= len(MCC+MNC); d-- {
		s.IMSI[d], msin = '0'+byte(msin%10), msin/10
	}
	var keys rand.PCG
	keys.Seed(hash(p.Seed, drawKeys), uint64(number))
	for _, half := range [][]byte{s.K[:8], s.K[8:], s.OPc[:8], s.OPc[8:]} {
		binary.LittleEndian.PutUint64(half, keys.Uint64())
	}
	return s
}

// PhoneWith returns the number of the phone with that IMSI, if there is one.
func (p *Plan) PhoneWith(imsi session.IMSI) (int, bool) {
	if string(imsi[:len(MCC+MNC)]) != MCC+MNC {
		return 0, false
	}
	msin := 0
	for _, d := range imsi[len(MCC+MNC):] {
		if d < '0' || d > '9' {
			return 0, false
		}
		msin = msin*10 + int(d-'0')
	}
	if msin >= p.Subscribers {
		return 0, false
	}
	number := p.imsis.invert(msin)
	return number, number < p.Phones
}

// NumberOf returns the number that a subscriber has, in a run with complaints or texts: 999, which is no country's code, and the IMSI's last ten digits.
func NumberOf(imsi session.IMSI) (number session.MSISDN) {
	copy(number[:], "999"+string(imsi[len(imsi)-10:]))
	return number
}
