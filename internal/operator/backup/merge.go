package backup

import (
	"errors"
	"slices"

	"baton/internal/base/table"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// A backup may have several copies of a subscriber, and two that had one number or address at different times.
// Merging goes from the latest page to the earliest, and the first living copy of an IMSI is the one restored. The others
// still raise its floors. Nothing depends on timing, so a restore that is run again sends each shard just what it did before.

// Losses lists the subscribers that could not be restored as the backup has them.
type Losses struct {
	Unnumbered []session.IMSI // its number had gone to another subscriber
	Sharing    []session.IMSI // another subscriber has its number too
	Unfixed    []session.IMSI // its fixed address had gone to another, or is not in the new pools
}

type merger struct {
	Losses
	ordered bool                                // a later page has the later copy
	homes   table.Table[uint64, session.CoreID] // of the copies restored, by IMSI.Key
	numbers table.Table[uint64, int]            // the age of the page that has each, by MSISDN.Key
	fixed   table.Table[session.Address, bool]
	deleted []model.Provisioned
	emit    func(*model.Provisioned) error
}

// merge calls emit with all that the homes are to load.
func (b *Backup) merge(emit func(*model.Provisioned) error) (Losses, error) {
	m := &merger{ordered: b.Format == format, emit: inPieces(emit)}
	var edits [][]model.Provisioned
	if m.ordered {
		err := b.pages(editsFile, func(page []model.Provisioned) error {
			edits = append(edits, page)
			return nil
		})
		if err != nil {
			return Losses{}, err
		}
	}
	slices.Reverse(edits)
	for i, page := range edits {
		if err := m.take(page, 1+i); err != nil {
			return Losses{}, err
		}
	}
	for _, home := range b.Topology.Homes {
		// What no edit has touched was the same throughout, so these pages are all of one age.
		err := b.pages(b.Topology.ShardName(home)+subscribersExt, func(page []model.Provisioned) error { return m.take(page, 1+len(edits)) })
		if err != nil {
			return Losses{}, err
		}
	}
	return m.Losses, m.takeDeleted()
}

// inPieces makes copies of a subscriber's further top-ups, each small enough to load.
func inPieces(emit func(*model.Provisioned) error) func(*model.Provisioned) error {
	return func(s *model.Provisioned) error {
		more, home := s.MoreTopUps, s.Home
		s.MoreTopUps = nil
		err := emit(s)
		for i := 0; i < len(more) && err == nil; i++ {
			err = emit(&model.Provisioned{Home: home, SealedKeys: more[i], Saved: admin.Saved{Subscriber: admin.Subscriber{IMSI: s.IMSI}, Deleted: true}})
		}
		return err
	}
}

func (m *merger) take(page []model.Provisioned, age int) (err error) {
	for i := 0; i < len(page) && err == nil; i++ {
		switch s := &page[i]; {
		case s.Deleted:
			s.Barred, s.SealedKeys = false, slices.Clone(s.SealedKeys) // a deletion bars; and the page can be freed
			m.deleted = append(m.deleted, *s)
		case m.homes.Get(s.IMSI.Key()) != 0:
			err = m.takeFloors(s)
		default:
			m.homes.Put(s.IMSI.Key(), s.Home)
			m.settleClaims(s, age)
			err = m.emit(s)
		}
	}
	return err
}

// takeFloors keeps of a copy only what must not fall. Its top-ups' keys go with its balance, or a repeat of one would add nothing.
func (m *merger) takeFloors(s *model.Provisioned) error {
	floors := admin.Subscriber{IMSI: s.IMSI, KeepKeys: true, SQN: s.SQN, Epoch: s.Epoch, Version: s.Version, Barred: s.Barred && !m.ordered}
	return m.emit(&model.Provisioned{Home: m.homes.Get(s.IMSI.Key()), Saved: admin.Saved{Subscriber: floors, Holder: s.Holder, Deleted: true}})
}

// settleClaims takes from a subscriber the number and the address that a later copy of another has.
func (m *merger) settleClaims(s *model.Provisioned, age int) {
	switch m.numbers.Get(s.MSISDN.Key()) {
	case 0:
		m.numbers.Put(s.MSISDN.Key(), age)
	case age:
		m.Sharing = append(m.Sharing, s.IMSI)
	default:
		s.MSISDN, m.Unnumbered = session.MSISDN{}, append(m.Unnumbered, s.IMSI)
	}
	if m.fixed.Get(s.FixedAddress) {
		s.FixedAddress, m.Unfixed = 0, append(m.Unfixed, s.IMSI)
	}
	m.fixed.Put(s.FixedAddress, true)
}

// takeDeleted comes last, when it is known which IMSIs have a living copy.
func (m *merger) takeDeleted() (err error) {
	for i := 0; i < len(m.deleted) && err == nil; i++ {
		if s := &m.deleted[i]; m.homes.Get(s.IMSI.Key()) != 0 {
			err = m.takeFloors(s)
		} else {
			err = m.emit(s)
		}
	}
	return err
}

var errChecked = errors.New("one is enough")

// CheckBackupKey fails unless the key opens the backup's SIM keys.
func (b *Backup) CheckBackupKey(key [32]byte) error {
	_, err := b.merge(func(s *model.Provisioned) error {
		if admin.NewKeySealer(key).OpenKeys(&s.Subscriber, s.SealedKeys) != nil {
			return errWrongKeys
		}
		return errChecked
	})
	if errors.Is(err, errChecked) {
		return nil
	}
	return err
}
