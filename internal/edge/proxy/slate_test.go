package proxy

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// memory grows by a little at a time, up to a limit.
type memory struct {
	bytes []byte
	limit int
}

func (m *memory) Bytes() []byte { return m.bytes }

func (m *memory) Grow() bool {
	if len(m.bytes) >= m.limit {
		return false
	}
	m.bytes = append(slices.Clone(m.bytes), make([]byte, 200)...)
	return true
}

func reopened(b []byte) map[uint64][]byte {
	var s slate
	records := map[uint64][]byte{}
	for _, r := range s.open(&memory{bytes: slices.Clone(b)}) {
		records[r.key] = s.read(r.block)
	}
	return records
}

// A write fills its new block and then erases the old one. Whatever bytes of either step have been done, a record is its old self or its new one.
func TestASlateThatIsCutOffInAnyWriteHasEachRecordWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s slate
		m := &memory{limit: 1 << 20}
		s.open(m)
		blocks, want := map[uint64]block{}, map[uint64][]byte{}
		for range 30 {
			key, record := rapid.Uint64Range(0, 3).Draw(t, "key"), rapid.SliceOfN(rapid.Byte(), 1, 400).Draw(t, "record")
			before, old, b := slices.Clone(m.bytes), maps.Clone(want), blocks[key]
			s.write(&b, key, record)
			want[key] = record

			torn := append(before, make([]byte, len(m.bytes)-len(before))...)
			steps := [][]byte{s.at(b)}
			starts := []int{int(b - 1)}
			if blocks[key] != 0 {
				steps, starts = append(steps, s.at(blocks[key])), append(starts, int(blocks[key]-1))
			}
			cut := rapid.IntRange(0, len(slices.Concat(steps...))).Draw(t, "cut")
			for i, step := range steps {
				cut -= copy(torn[starts[i]:], step[:min(cut, len(step))])
			}
			if got := reopened(torn); !maps.EqualFunc(got, old, bytes.Equal) && !maps.EqualFunc(got, want, bytes.Equal) {
				t.Fatalf("a torn write leaves %v", got)
			}
			blocks[key] = b
			if got := reopened(m.bytes); !maps.EqualFunc(got, want, bytes.Equal) {
				t.Fatalf("a whole write leaves %v", got)
			}
		}
	})
}

func TestAFullSlateKeepsNoOldVersionAndUsesErasedRoomAgain(t *testing.T) {
	var s slate
	m := &memory{limit: 400}
	s.open(m)
	var one, other block
	secret := []byte("a key")
	if !s.write(&one, 1, secret) || !s.write(&other, 2, []byte("another")) || s.write(&one, 1, make([]byte, 300)) {
		t.Fatal("the wrong writes fit")
	}
	if _, kept := reopened(m.bytes)[1]; kept || bytes.Contains(m.bytes, secret) {
		t.Error("the old version is still there")
	}
	for range 10 {
		if !s.write(&other, 2, secret) {
			t.Fatal("erased blocks are not used again")
		}
	}
}

func FuzzAnyMemoryOpens(f *testing.F) {
	var s slate
	m := &memory{limit: 1000}
	s.open(m)
	s.write(new(block), 1, []byte("record"))
	f.Add(m.bytes)
	f.Fuzz(func(t *testing.T, b []byte) {
		var s slate
		m := &memory{bytes: slices.Clone(b), limit: len(b) + 1000}
		s.open(m)
		if s.write(new(block), 9, []byte("new")) && string(reopened(m.bytes)[9]) != "new" {
			t.Error("a record that is written beside damage is lost")
		}
	})
}
