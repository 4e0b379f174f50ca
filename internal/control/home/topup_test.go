package home

import (
	"slices"
	"strconv"
	"testing"

	"baton/internal/protocol/admin"
)

func TestEveryTopUpOfALongPastIsKnownByItsKey(t *testing.T) {
	defer func(most int) { maxTopUps = most }(maxTopUps)
	maxTopUps = 4
	const count = 3 * searchedTopUps
	f := newFixture(t)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance}, 0)
	topUp := func(key int, bytes uint64) admin.Outcome {
		return f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.TopUp, Key: strconv.Itoa(key), Bytes: bytes}, 0).Outcome
	}
	for key := range count {
		f.require(topUp(key, uint64(key+1)) == admin.Updated, "top-up %d is refused", key)
		for earlier := range key {
			f.require(topUp(earlier, uint64(earlier+1)) == admin.Unchanged && topUp(earlier, 1000) == admin.KeyReused, "after %d, top-up %d is forgotten", key, earlier)
		}
	}
	all := f.TopUps.of(imsi, 0)
	f.require(len(all) == count, "%d are listed", len(all))
	for skip := range count + 1 {
		f.require(slices.Equal(f.TopUps.of(imsi, skip), all[skip:]) && (skip == count || all[skip].Bytes == uint64(skip+1)), "the list is wrong from %d on", skip)
	}
}
