// Package chunk has runs of bytes that never change, and so may leave memory while snapshots and their transfers still share them.
package chunk

import (
	"runtime"
	"sync/atomic"
)

// Chunk is in memory until a disk has taken it. Any goroutine may use it.
type Chunk struct {
	size int
	read atomic.Pointer[func() ([]byte, error)]
}

// Of returns a chunk that keeps data.
func Of(data []byte) *Chunk {
	c := &Chunk{size: len(data)}
	c.Move(func() ([]byte, error) { return data, nil })
	return c
}

// List returns a chunk of each.
func List(each ...[]byte) []*Chunk {
	chunks := make([]*Chunk, len(each))
	for i, data := range each {
		chunks[i] = Of(data)
	}
	return chunks
}

// Len returns its size in bytes.
func (c *Chunk) Len() int { return c.size }

// Bytes may wait for a disk, and fails only if that does. The caller must not change them.
func (c *Chunk) Bytes() ([]byte, error) {
	defer runtime.KeepAlive(c) // its place on the disk is freed with it
	return (*c.read.Load())()
}

// Move has the chunk get its bytes from read, and let go of those that it had.
func (c *Chunk) Move(read func() ([]byte, error)) { c.read.Store(&read) }

// Contents returns the bytes of each.
func Contents(chunks []*Chunk) (all [][]byte, err error) {
	for _, c := range chunks {
		data, err := c.Bytes()
		if err != nil {
			return nil, err
		}
		all = append(all, data)
	}
	return all, nil
}
