package admin

import (
	"encoding/gob"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Rehoming is a home's progress in giving subscribers to other homes.
type Rehoming struct {
	Giving    bool            `json:"giving,omitempty" doc:"The open round needs more of it"`
	Given     int             `json:"given,omitempty" doc:"Subscribers, in this round"`
	Unvisited int             `json:"unvisited,omitempty" doc:"Rows that it has yet to look at"`
	Unsettled int             `json:"unsettled,omitempty" doc:"Subscribers that it will try again"`
	Busy      string          `json:"busy,omitempty" doc:"The IMSI of one of those, once they are few"`
	Awaits    session.ShardID `json:"awaits,omitempty" doc:"A shard whose answer it needs"`

	ForLeaving       int `json:"for_leaving,omitempty" doc:"Entries that it has yet to send to ground shards which are being retired, or to get through them"`
	RestingAddresses int `json:"resting_addresses,omitempty" doc:"Free addresses that it gives to no new session, since they were fixed for subscribers who changed homes"`

	Resting []netip.Addr `json:"resting,omitempty" doc:"The first 256 of those"`
	// Quarantined is the first 256 addresses that are kept from everybody, since deleted subscribers had them.
	Quarantined []netip.Addr `json:"-"`
	FreeSample  []netip.Addr `json:"free_sample,omitempty" doc:"Up to 64 of its free addresses, evenly spread among them, by which a move divides its blocks"`
}

// LeaveOutRehomed drops the items whose outcome is Rehomed, so that a repeat does not take them for done.
func (a *PartDone) LeaveOutRehomed() {
	all := *a
	*a = PartDone{}
	for i, result := range all.Results[:min(len(all.Results), len(all.Places))] {
		if result.Outcome != Rehomed {
			a.Places, a.Results = append(a.Places, all.Places[i]), append(a.Results, result)
		}
	}
}

// Referral returns the shard that answers for one of a survey's IMSIs in a realm, by the word of the shard that was asked.
func (s *Surveyed) Referral(t *federation.Topology, place int, realm session.CoreID, asked session.ShardID) session.ShardID {
	if len(s.Referrals) == 0 {
		return asked
	}
	return s.Referrals[place*len(t.Realms)+slices.Index(t.Realms, realm)]
}

// RealmAt returns the Subscriber.Realm that a shard is to be given for a realm.
func RealmAt(shard session.ShardID, realm session.CoreID) session.CoreID {
	if realm == shard.Core() {
		return 0
	}
	return realm
}

// ReferralPause is how long to wait before following a referral. Two homes name each other while a parcel is on its way.
const ReferralPause = 10 * time.Millisecond

// Departed is a subscriber that a home has given to another.
type Departed struct {
	IMSI  uint64 // its Key
	Realm session.CoreID
}

// Code implements wire.Coder.
func (d *Departed) Code(c *wire.Codec) {
	wire.Int(c, &d.IMSI)
	wire.Int(c, &d.Realm)
}

// GetParcels asks a home for its Parcels.
type GetParcels struct{}

// Parcels is what a reader of every home needs, so as to miss no subscriber that is between two.
type Parcels struct {
	// Begun is the least number of rehomings that a file must list, to have each round that this home has seen open.
	Begun    int      `json:"begun"`
	InFlight []Parcel `json:"in_flight,omitempty"`
}

// Parcel names one that its taker may not have yet.
type Parcel struct {
	Taker session.ShardID `json:"taker"`
	End   uint64          `json:"end" doc:"Its position in the taker's feed"`
}

func (GetParcels) answer() (a Parcels) { return a }

func init() {
	gob.Register(GetParcels{})
	gob.Register(Parcels{})
}
