package check

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// numberSet is a set of numbers, held as runs so that its size does not grow with the length of a run.
type numberSet []struct{ first, last uint64 }

// find returns the first run that does not end before n, and whether it holds n.
func (s numberSet) find(n uint64) (int, bool) {
	i := sort.Search(len(s), func(i int) bool { return s[i].last >= n })
	return i, i < len(s) && s[i].first <= n
}

// add reports whether n is new.
func (s *numberSet) add(n uint64) bool {
	runs := *s
	i, found := runs.find(n)
	if found {
		return false
	}
	joinsLeft, joinsRight := i > 0 && runs[i-1].last == n-1, i < len(runs) && runs[i].first == n+1
	switch {
	case joinsLeft && joinsRight:
		runs[i-1].last = runs[i].last
		*s = slices.Delete(runs, i, i+1)
	case joinsLeft:
		runs[i-1].last = n
	case joinsRight:
		runs[i].first = n
	default:
		*s = slices.Insert(runs, i, struct{ first, last uint64 }{n, n})
	}
	return true
}

// identity is what a session must keep.
type identity struct {
	session session.ID
	address session.Address
}

// account is what the operator's client and the billing export saw of one subscriber.
type account struct {
	mu      sync.Mutex
	actions []history.Action // by version, on the scenario's clock; Answered is forever if it never was

	records    numberSet
	billed     uint64             // distinct submitted records
	units      uint64             // the sum of their fingerprints
	repeats    []session.RecordID // one for each further copy
	up, down   uint64             // metered bytes
	ims        uint64             // of those, both ways, on an IMS session
	seconds    uint32             // of its calls there
	sms        uint32             // of its texts
	identities []identity
}

var fingerprintSeed = maphash.MakeSeed()

// fingerprint lets one sum stand for the units of many records.
func fingerprint(id session.RecordID, units uint32) uint64 {
	return maphash.Comparable(fingerprintSeed, [2]uint64{uint64(id), uint64(units)})
}

func (a *account) charge(u *session.Usage) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if u.Kind == session.UsageText { // one that was sent with no core has no address
		a.sms += u.Units
		return
	}
	if id := (identity{u.Session, u.Address}); !slices.Contains(a.identities, id) {
		a.identities = append(a.identities, id)
	}
	switch {
	case u.Kind == session.UsageCall && u.ID == 0:
		a.seconds += u.Units
	case u.Kind.Metered():
		if u.Kind == session.UsageIMS {
			a.ims += u.UplinkBytes + u.DownlinkBytes
		}
		a.up += u.UplinkBytes
		a.down += u.DownlinkBytes
	case a.records.add(uint64(u.ID)):
		a.billed++
		a.units += fingerprint(u.ID, u.Units)
	default:
		a.repeats = append(a.repeats, u.ID)
	}
}

// accounts finds the account of each of this host's phones.
type accounts map[session.IMSI]*account

// readActions gives each account its actions, and puts them on the timeline.
func (all accounts) readActions(dir string, w *world, s *Summary) error {
	err := history.ReadActions(dir, func(read *history.Action) error {
		a := *read
		a.Requested, a.Answered = a.Requested-w.run.Start, a.Answered-w.run.Start
		if read.Answered == 0 {
			a.Answered = forever
		}
		s.markAction(&a, w)
		if owner := all[a.IMSI]; owner != nil {
			owner.actions = append(owner.actions, a)
		}
		return nil
	})
	for _, a := range all {
		slices.SortFunc(a.actions, func(x, y history.Action) int { return cmp.Compare(x.Version, y.Version) })
	}
	return err
}

// readBills charges the accounts, and judges what concerns no one phone.
func (all accounts) readBills(dir string, s *Summary) error {
	files, err := history.BillFiles(dir)
	if err != nil {
		return err
	}
	verdicts := make([]Promise, len(files))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range files {
		group.Go(func() error {
			var positions numberSet
			return history.ReadBills(path, func(b *history.Bill) error {
				owner, fresh := all[b.Usage.IMSI], positions.add(b.Position)
				switch {
				case owner == nil:
					verdicts[i].fail(func() string { return fmt.Sprintf("%v has no phone, but was billed", b.Usage.IMSI) })
				case !fresh && b.Usage.Kind.Metered():
					verdicts[i].fail(func() string {
						return fmt.Sprintf("%v: record %d of home shard %v was exported twice", b.Usage.IMSI, b.Position, b.Home)
					})
				default:
					owner.charge(&b.Usage)
				}
				return nil
			})
		})
	}
	err = group.Wait()
	for i := range verdicts {
		verdicts[i].Checked = verdicts[i].Violations
		s.Promises.UsageExactlyOnce.merge(&verdicts[i])
	}
	return err
}
