package session

// Slice is a share of the addresses. All of a node's state for an address is in that address's
// slice, so slices can run on different processors. Every hop slices alike, so bundles stay full.
type Slice uint8

// Slices is how many there are.
const Slices = 4

// Slice returns the address's slice. Each aligned group of Slices addresses has one in
// every slice, in an order that varies, so that each replica's addresses fill them all.
func (a Address) Slice() Slice { return Slice((a ^ a/Slices) % Slices) }

// Carriage says which datagrams a frame may share.
type Carriage struct {
	Route Leg
	Slice Slice
	Voice bool
}
