package memory

import (
	"runtime"
	"slices"
	"unsafe"
)

// PieceBytes is the most that should be copied at once. A copy cannot be interrupted, so a
// garbage collection that began during a long one would stop the whole process until it was done.
const PieceBytes = 256 << 10

// MakeRoom returns s or, if s is large and nearly full, a roomier copy made
// in pieces. Call it before each append to a slice that may grow large.
func MakeRoom[T any](s []T) []T {
	var element T
	piece := PieceBytes / int(unsafe.Sizeof(element))
	if len(s) < 4*piece || cap(s)-len(s) >= piece {
		return s
	}
	return grow(s, piece)
}

func grow[T any](s []T, piece int) []T {
	grown := make([]T, 0, len(s)+len(s)/2)
	for part := range slices.Chunk(s, piece) {
		grown = append(grown, part...)
		runtime.Gosched()
	}
	return grown
}
