package federation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

// Subscribers change homes by slots, in rounds. A round is three versions of the layout, and no shard both gives and takes in one.
// Each version after the first may be published only once the one before is in force at every shard and gateway.
//
//  1. Announce: everybody learns who takes which slots, and the prefix of each taker's future session ids.
//  2. Open: the givers send the subscribers, and half of the addresses that go with them.
//  3. Finish, once no giver has anything left to send: the slots and the other half are the takers'. A home with no slot has an heir.

// Rehoming gives another shard those slots of a realm, from First to Last, that one shard holds.
type Rehoming struct {
	Realm session.CoreID `yaml:"realm"`
	From  ShardRef       `yaml:"from,flow"`
	To    ShardRef       `yaml:"to,flow"`
	First int            `yaml:"first"`
	Last  int            `yaml:"last"`
	// Unused places the addresses that are ceded: so many parts in WholeShare of the giver's lie after them. It needs level 5.
	// Each home so gets its share of that last part of the block, and of the rest.
	Unused uint16 `yaml:"unused,omitempty"`
}

// ShardRef is a shard, as the file writes it.
type ShardRef struct {
	Core  session.CoreID `yaml:"core"`
	Shard int            `yaml:"shard"`
}

// ID returns the shard.
func (r ShardRef) ID() session.ShardID { return r.Core.Shard(r.Shard) }

func refTo(s session.ShardID) ShardRef { return ShardRef{s.Core(), s.Index()} }

// apply changes a realm's slots, and returns how many.
func (r Rehoming) apply(slots Slots) (moved int) {
	for s := r.First; s <= r.Last; s++ {
		if slots[s] == r.From.ID() {
			slots[s] = r.To.ID()
			moved++
		}
	}
	return moved
}

// PendingRehomings returns those of the round that has not been finished, and whether that is open.
func (t *Topology) PendingRehomings() (round []Rehoming, open bool) {
	l := &t.layout
	return l.Rehomings[l.DoneRehomings:], l.OpenRehomings > l.DoneRehomings
}

// HomesSoFar returns each shard that has held a subscriber's slot in this federation, or is taking it.
func (t *Topology) HomesSoFar(realm session.CoreID, imsi session.IMSI) []session.ShardID {
	l, slot := &t.layout, t.directory.SlotOf(realm, imsi).number()
	founded := slices.IndexFunc(l.Realms, func(r Realm) bool { return r.Core == realm })
	if founded < 0 {
		return nil
	}
	homes := []session.ShardID{l.Realms[founded].slots()[slot]}
	for i, r := range l.Rehomings[:l.OpenRehomings] {
		if r.Realm != realm || r.From.ID() != homes[len(homes)-1] || slot < r.First || slot > r.Last {
			continue
		}
		if i < l.InheritedRehomings {
			homes = nil
		}
		homes = append(homes, r.To.ID())
	}
	return homes
}

// stepRehoming takes the next step of a round in a copy of the layout, and reports false if every slot is where the file wants it.
func (t *Topology) stepRehoming(l *Layout) bool {
	switch round, open := t.PendingRehomings(); {
	case open:
		l.DoneRehomings = l.OpenRehomings
	case len(round) > 0:
		l.OpenRehomings = len(l.Rehomings)
	default:
		round = t.planRound()
		if len(round) == 0 {
			return false
		}
		l.Rehomings = slices.Concat(l.Rehomings, round)
	}
	return true
}

// planRound leaves for a later round whatever would have a shard both give and take, since a taker's ids must be above its givers'.
func (t *Topology) planRound() (round []Rehoming) {
	for _, r := range t.WantedRehomings() {
		if !slices.ContainsFunc(round, func(other Rehoming) bool { return other.To == r.From || other.From == r.To }) {
			round = append(round, r)
		}
	}
	return round
}

// WantedRehomings lists the fewest that, after any pending round, share each realm's slots equally among the shards that are to hold it.
func (t *Topology) WantedRehomings() (wanted []Rehoming) {
	for _, realm := range t.directory {
		slots := realm.Next()
		surplus := surplusOf(slots, t.wantedHomes(realm.Realm, slots))
		var takers []session.ShardID
		for _, shard := range t.GroundShards {
			if surplus[shard] < 0 {
				takers = append(takers, shard)
			}
		}
		for _, giver := range slots.holders() {
			for end := len(slots); surplus[giver] > 0; {
				count := min(surplus[giver], -surplus[takers[0]])
				r := Rehoming{Realm: realm.Realm, From: refTo(giver), To: refTo(takers[0]), First: slots[:end].countBack(giver, count), Last: end - 1}
				wanted, end = append(wanted, r), r.First
				surplus[giver] -= count
				surplus[takers[0]] += count
				if surplus[takers[0]] == 0 {
					takers = takers[1:]
				}
			}
		}
	}
	return wanted
}

// UnfinishedRehomings lists those that are pending, and then those that are wanted.
func (t *Topology) UnfinishedRehomings() []Rehoming {
	pending, _ := t.PendingRehomings()
	return slices.Concat(pending, t.WantedRehomings())
}

// ShareOf returns the part of its realm's slots that a pending or wanted rehoming moves.
func (t *Topology) ShareOf(r Rehoming) float64 {
	realm := t.directory.Of(r.Realm)
	slots := realm.Next()
	if pending, _ := t.PendingRehomings(); slices.Contains(pending, r) {
		slots = realm.Homes
	}
	return float64(r.apply(slices.Clone(slots))) / float64(len(slots))
}

// surplusOf returns how many slots each shard has beyond its due. Those that have the most keep any that do not divide.
func surplusOf(slots Slots, homes []session.ShardID) map[session.ShardID]int {
	surplus := map[session.ShardID]int{}
	for _, home := range slots {
		surplus[home]++
	}
	slices.SortStableFunc(homes, func(a, b session.ShardID) int { return cmp.Compare(surplus[b], surplus[a]) })
	for i, home := range homes {
		surplus[home] -= (len(slots) + len(homes) - 1 - i) / len(homes)
	}
	return surplus
}

func (s Slots) holders() []session.ShardID { return slices.Compact(slices.Sorted(slices.Values(s))) }

// countBack returns the first of a shard's last so many slots.
func (s Slots) countBack(holder session.ShardID, count int) int {
	slot := len(s)
	for count > 0 {
		slot--
		if s[slot] == holder {
			count--
		}
	}
	return slot
}

// wantedHomes returns the shards that are to hold a realm: those that the file names, or else those that do. If all of
// those are to be retired, it returns the other shards of the realm's core, or else every ground shard that stays.
func (t *Topology) wantedHomes(realm session.CoreID, slots Slots) []session.ShardID {
	named, _ := t.groundShardsNamed(t.Core(realm).SubscribersAt) // the names have been checked
	for _, homes := range [][]session.ShardID{named, slots.holders(), t.Core(realm).ShardIDs(), slices.Clone(t.GroundShards)} {
		homes = slices.DeleteFunc(homes, t.Leaving)
		if len(homes) > 0 {
			return homes
		}
	}
	return slots.holders()
}

// Leaving reports whether the file asks to have a shard retired, alone or with its core, or it has been.
func (t *Topology) Leaving(shard session.ShardID) bool {
	c := t.Core(shard.Core())
	return t.Replicas(shard) == 0 || c.Retire || c.Shards[shard.Index()].Retire
}

// groundShardsNamed resolves names of ground cores and of their shards. It lists each shard once.
func (f *File) groundShardsNamed(names []string) (shards []session.ShardID, err error) {
	for i, name := range names {
		had := len(shards)
		for _, c := range f.Cores {
			for s := range c.Shards {
				if c.Kind == Ground && (name == c.Name || name == fmt.Sprintf("%s.%d", c.Name, s)) {
					shards = append(shards, c.ID.Shard(s))
				}
			}
		}
		if len(shards) == had {
			return nil, yamlfile.At(fmt.Errorf("%.70q is no ground core, and no shard of one", name), i)
		}
	}
	return Slots(shards).holders(), nil
}

// checkGroundNames fails unless a list of cores and shards that are to hold something is empty, or names a ground shard that stays.
func (f *File) checkGroundNames(names []string, what string) error {
	t := &Topology{File: *f}
	shards, err := f.groundShardsNamed(names)
	if len(shards) > 0 && !slices.ContainsFunc(shards, func(s session.ShardID) bool { return !t.Leaving(s) }) {
		return fmt.Errorf("%s is to be retired, so it can hold no %s", t.ShardName(shards[0]), what)
	}
	return err
}

// validateWantedHomes checks each core's subscribers_at.
func (f *File) validateWantedHomes() error {
	for i, c := range f.Cores {
		if len(c.SubscribersAt) == 0 {
			continue
		}
		err := f.checkGroundNames(c.SubscribersAt, "subscribers")
		if !slices.ContainsFunc(f.LayoutInForce().Realms, func(r Realm) bool { return r.Core == c.ID }) {
			err = errors.New("only a ground core that the federation was made with has subscribers; name this one under its subscribers_at")
		}
		if err != nil {
			return yamlfile.At(err, "cores", i, "subscribers_at")
		}
	}
	return nil
}

// validateRehomings follows the check of the realms.
func (l *Layout) validateRehomings(t *Topology) error {
	if l.InheritedRehomings < 0 || l.DoneRehomings < l.InheritedRehomings || l.OpenRehomings < l.DoneRehomings || l.OpenRehomings > len(l.Rehomings) {
		return errLayoutEdited
	}
	exists := func(s ShardRef) bool { return t.Core(s.Core) != nil && s.Shard >= 0 && s.Shard < MaxShards }
	for i, r := range l.Rehomings {
		realm := slices.IndexFunc(l.Realms, func(realm Realm) bool { return realm.Core == r.Realm })
		if realm < 0 || r.First < 0 || r.Last >= l.Realms[realm].slotCount() || !exists(r.From) || !exists(r.To) || r.From == r.To {
			return yamlfile.At(errLayoutEdited, "rehomings", i)
		}
	}
	return nil
}
