package phone

import (
	"math"
	"slices"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// Bug 2031: the books of a call grew by 48 bytes for each round that its gNB's answers were late.
func TestFurtherUnprovenRoundsTakeAWordEachAndAreReadBack(t *testing.T) {
	p := &phone{env: &env{cfg: Config{Topology: &federation.Topology{File: federation.File{Level: level.Newest}}}}, relayed: &relayed{}}
	path, other := &Path{GNB: 7, Before: 1000, Settled: 3}, &Path{GNB: 8}
	received, receipt := &count{Count: session.Count{Kind: session.Received}}, &count{Count: session.Count{Kind: session.Receipt}}
	var want []riseMark
	add := func(r rise) (bytes int) {
		t.Helper()
		p.relayed.unproven.rises = append(p.relayed.unproven.rises, r)
		if r.open() {
			want = append(want, riseMark{r.named(), r.path.GNB, r.path.Before + r.round})
		}
		written := p.appendBooks(nil)
		if books, sound := readBooks(written); !sound || !slices.Equal(books.rises, want) {
			t.Fatalf("it reads %v (sound: %v), and not %v", books.rises, sound, want)
		}
		return len(written)
	}
	add(rise{received, path, 3, 60})
	first := add(rise{received, path, 4, 61})
	for later := range 10 {
		if size := add(rise{received, path, uint64(5 + 2*later), uint64(62 + later)}); size != first+8*(later+1) {
			t.Fatalf("one round took %d bytes, and %d take %d", first, later+2, size)
		}
	}
	for _, unlike := range []rise{
		{received, path, 30, math.MaxUint32 + 1}, {received, path, 31 + math.MaxUint16, 1}, {received, path, 29, 2},
		{receipt, path, 29, 3}, {receipt, other, 30, 4},
	} {
		add(unlike)
	}
}
