package home

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

func TestPoolNeverHandsOutAHeldAddress(t *testing.T) {
	random, p := rand.New(rand.NewPCG(1, 2)), pool{Allotment: federation.Allotment{Block: federation.Block{First: 1000, Size: 70}}}
	var held []session.Address
	for range 50_000 {
		a := p.First + session.Address(random.Uint32N(p.Size))
		switch i := slices.Index(held, a); {
		case random.IntN(3) == 0:
			if p.reserve(a) != (i < 0) {
				t.Fatalf("reserving %v, held: %v", a, i >= 0)
			} else if i < 0 {
				held = append(held, a)
			}
		case i >= 0:
			p.free(a)
			held = slices.Delete(held, i, i+1)
		default:
			if a = p.allocate(); !p.Contains(a) || slices.Contains(held, a) {
				t.Fatalf("%v was allocated", a)
			}
			held = append(held, a)
		}
		if int(p.held) != len(held) {
			t.Fatalf("it counts %d of %d", p.held, len(held))
		}
	}
}

func TestPoolReusesTheAddressThatHasBeenFreeLongest(t *testing.T) {
	p := pool{Allotment: federation.Allotment{Block: federation.Block{First: 10, Size: 3}}}
	a, b := p.allocate(), p.allocate()
	p.free(b)
	p.free(a)
	if got := []session.Address{p.allocate(), p.allocate(), p.allocate()}; !slices.Equal(got, []session.Address{12, b, a}) {
		t.Errorf("got %v", got)
	}
}

// BenchmarkAllocate shows that the time depends on neither the size of the pool nor how full it is.
func BenchmarkAllocate(b *testing.B) {
	for _, c := range []struct{ size, held uint32 }{{256, 0}, {1 << 22, 0}, {1 << 22, 1<<22 - 1}} {
		b.Run(fmt.Sprintf("%d of %d held", c.held, c.size), func(b *testing.B) {
			p := pool{Allotment: federation.Allotment{Block: federation.Block{First: 1, Size: c.size}}}
			for range c.held {
				p.allocate()
			}
			for b.Loop() {
				p.free(p.allocate())
			}
		})
	}
}
