package shard

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Logs and snapshots of the first release hold operators' requests and answers in gob. No
// leader writes such an entry now. One that is in a log must do just what it did at first,
// whichever snapshot a replica replays it from, so its rules are kept here.

// gobOperation is the first release's operation.
type gobOperation struct {
	call
	origin session.NodeID
	random [16]byte
}

func (m *gobOperation) Code(c *wire.Codec) {
	m.call.Code(c)
	wire.Int(c, &m.origin)
	c.Fixed(m.random[:])
}

func (m *machine) operateGob(op *gobOperation, unixMs int64) error {
	if m.gobAnswers.byID[op.id] != nil {
		return nil
	}
	request, err := admin.Decode(op.request)
	if err != nil {
		return err
	}
	var answer wire.Coder
	switch r := admin.AsChange(request).(type) {
	case *admin.PutSubscribers: // new keys did not end a session
		answer = each(r.Subscribers, m.home.Provisioning.Put)
	default:
		answer = m.write(r, op.random, unixMs)
	}
	m.gobAnswers.add(op.id, admin.AsAnswer(answer))
	return nil
}

const (
	maxGobWeight  = 1 << 18
	baseGobWeight = 64
)

// gobAnswers tells which gobOperations were repeats.
type gobAnswers struct {
	order  []uint64
	byID   map[uint64]any
	weight int
}

func weigh(answer any) int {
	results, _ := answer.([]admin.Result)
	return baseGobWeight + len(results)
}

func (a *gobAnswers) add(id uint64, answer any) {
	if a.byID == nil {
		a.byID = map[uint64]any{}
	}
	a.order, a.byID[id] = append(a.order, id), answer
	for a.weight += weigh(answer); a.weight > maxGobWeight; a.order = a.order[1:] {
		a.weight -= weigh(a.byID[a.order[0]])
		delete(a.byID, a.order[0])
	}
}

func (a *gobAnswers) code(c *wire.Codec) {
	order := slices.Clone(a.order)
	wire.List(c, &order, func(id *uint64, c *wire.Codec) {
		var encoded []byte
		wire.Int(c, id)
		if !c.Reading() {
			encoded, _ = admin.Encode(a.byID[*id]) // every answer is of a registered type
		}
		c.Bytes(&encoded)
		if !c.Reading() {
			return
		}
		answer, err := admin.Decode(encoded)
		if err != nil {
			c.Fail()
		}
		a.add(*id, answer)
	})
}
