package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/protocol/admin"
)

// An operation has a name that all its repeats share, by which a shard knows that it has been carried out. See admin.Once.

// clock is keyedAnswers.clock, as the leader reads it between operations.
func (s *Shard) clock() time.Duration { return s.machine.keyed.clock + s.now.Sub(s.lead.operatedAt) }

// isNew reports whether an operation has certainly not been carried out.
func (m *machine) isNew(op *operation, clock time.Duration) bool {
	return m.answers.isNew(op.name, op.after) && (!op.keyed || !m.keyed.has(op.name) && m.keyed.reaches(clock-op.age))
}

// answeredFormerly reports whether release 0.4.0, which logged these changes in another form, has carried one out.
func (m *machine) answeredFormerly(key string, change wire.Coder) bool {
	if key == "" {
		return false
	}
	switch r := change.(type) {
	case *admin.DefinePlan:
		change = &admin.PutPlan{Plan: r.Plan}
	case *admin.Part:
		change = &r.Change
		if rows := slices.Clone(r.Put.Subscribers); len(rows) > 0 {
			for i := range rows {
				rows[i].Terms = 0
			}
			change = &admin.PutSubscribers{Subscribers: rows}
		}
	default:
		return false
	}
	_, remembered := m.answers.byName[nameOf(key, admin.Changes.Append(nil, change))]
	return remembered
}

func (m *machine) remember(op *operation, answer []byte) {
	if op.keyed {
		m.keyed.add(op.name, answer)
		answer = nil
	}
	m.answers.add(op.name, answer)
}

func nameOf(key string, request []byte) uint64 {
	digest := sha256.Sum256(append([]byte(key+"\x00"), request...))
	return binary.BigEndian.Uint64(digest[:])
}

func partName(key string, number int) uint64 {
	return nameOf(key, admin.Changes.Append(nil, &admin.Part{Number: number}))
}

func markName(key string) uint64 { return nameOf(key, nil) }

// survey answers an admin.Survey, or says that what the shard has done of the batch is in doubt.
func (m *machine) survey(r *admin.Survey, clock time.Duration, unixMs int64) any {
	found := admin.Surveyed{Held: m.home.Provisioning.Get(&r.Get), Since: clock - r.Age, Round: m.home.Ballots.Round(), RestoredUnixMs: m.home.Provisioning.RestoredUnixMs(), UnixMs: unixMs}
	m.home.Rehoming.Refer(&r.Get, &found)
	if r.Key == "" {
		return found
	}
	found.Marked = m.keyed.has(markName(r.Key))
	done, whole := partsDone(r.Key, func(name uint64) ([]byte, bool) { return m.keyed.byName[name], m.keyed.has(name) })
	if !whole || !m.keyed.reaches(found.Since) {
		return admin.InDoubt{}
	}
	found.Done = done
	for _, home := range r.Removed {
		done, whole := partsDone(r.Key, func(name uint64) ([]byte, bool) { return m.home.Rehoming.InheritedAnswer(home, name) })
		if !whole {
			return admin.InDoubt{}
		}
		if len(done) > 0 {
			found.Inherited = append(found.Inherited, admin.PartsDone{Home: home, Done: done})
		}
	}
	return found
}

// partsDone returns one home's answers to the parts of a batch, and whether it has kept them all.
func partsDone(key string, answerTo func(name uint64) ([]byte, bool)) (parts []admin.PartDone, whole bool) {
	for {
		answer, answered := answerTo(partName(key, len(parts)))
		if !answered {
			return parts, true
		}
		done, kept := admin.Answers.Decode(answer).(*admin.PartDone)
		if !kept {
			return nil, false
		}
		parts = append(parts, *done)
	}
}

// answerOperation says what an operation answered when it was carried out, or that this is in doubt.
func (s *Shard) answerOperation(op *operation) {
	memory := &s.machine.answers
	if op.keyed {
		memory = &s.machine.keyed.answers
	}
	s.answer(op.origin, op.id, admin.AsAnswer(admin.Answers.Decode(memory.byName[op.name])))
}
