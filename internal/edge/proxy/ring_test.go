package proxy

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// A few UEs write all the time, so the ring keeps coming round to the last books of the others. Some books are too long for it.
func TestTheNextProcessFindsEachUEsLatestBooksUnderTheirOwnVersion(t *testing.T) {
	const ues, busy = 300, 5
	type kept struct {
		books   []byte
		version uint64
	}
	var p Proxy
	m := &memory{bytes: make([]byte, 2*ringBlocks<<ringClass)}
	p.slate.open(m)
	for slot := range UE(ues) {
		p.ues = append(p.ues, &ue{id: (slot+1)<<indexBits | slot})
	}
	dice, want := rand.New(rand.NewPCG(1, 2)), map[uint64]kept{}
	for n := range uint32(4 * ringBlocks) {
		u := p.ues[dice.IntN(busy)]
		if dice.IntN(50) == 0 {
			u = p.ues[dice.IntN(ues)]
		}
		books := binary.BigEndian.AppendUint32(make([]byte, dice.IntN(1<<ringClass)), n)
		p.keepBooks(u, books)
		want[u.key(booksPart)] = kept{books, p.slate.version}
		if n%2000 != 0 {
			continue
		}
		var next slate
		all := next.open(&memory{bytes: slices.Clone(m.bytes)})
		wrong := slices.IndexFunc(all, func(r found) bool {
			return r.version != want[r.key].version || !bytes.Equal(next.read(r.block), want[r.key].books)
		})
		if wrong >= 0 || len(all) != len(want) {
			t.Fatalf("after %d writes it finds %d of %d records, and number %d is not the latest", n, len(all), len(want), wrong)
		}
	}
}
