package home

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Racing creates under release 0.4.0 could leave an IMSI at two homes, and no later create can. So each subscriber that
// it created is suspect until the API has asked the other homes, and for good if one has a copy. A new create ends that.

func (t *subscribers) suspectDoubles() {
	for row := range Row(t.rows) {
		sub := t.at(row)
		t.setMaybeDoubled(sub, !sub.deleted)
	}
}

func (pv *provisioning) mayBeDoubled(sub *subscriber) bool {
	return sub.maybeDoubled || pv.old && !sub.deleted
}

func (t *subscribers) setMaybeDoubled(sub *subscriber, maybe bool) {
	if sub.maybeDoubled {
		t.maybeDoubled--
	}
	sub.maybeDoubled = maybe
	if maybe {
		t.maybeDoubled++
	}
}

func (t *subscribers) markSole(imsi session.IMSI) admin.Outcome {
	row, known := t.rowOf(imsi)
	if !known {
		return admin.NoSubscriber
	}
	t.setMaybeDoubled(t.at(row), false)
	return admin.Updated
}

// codeStanding keeps two bits in the byte in which earlier formats have the first.
func (sub *subscriber) codeStanding(c *wire.Codec) {
	const deleted, maybeDoubled = 1, 2
	var bits uint8
	if sub.deleted {
		bits |= deleted
	}
	if sub.maybeDoubled {
		bits |= maybeDoubled
	}
	wire.Int(c, &bits)
	if c.Reading() {
		sub.deleted, sub.maybeDoubled = bits&deleted != 0, bits&maybeDoubled != 0
	}
}
