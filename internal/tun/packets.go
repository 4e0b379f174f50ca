package tun

import "iter"

// packets is a batch of packets, end to end in one buffer.
type packets struct {
	bytes []byte
	ends  []int
}

func (ps *packets) len() int { return len(ps.ends) }

func (ps *packets) clear() { ps.bytes, ps.ends = ps.bytes[:0], ps.ends[:0] }

// add copies in a packet that is made of two parts, and returns the copy.
func (ps *packets) add(head, rest []byte) []byte {
	start := len(ps.bytes)
	ps.bytes = append(append(ps.bytes, head...), rest...)
	ps.ends = append(ps.ends, len(ps.bytes))
	return ps.bytes[start:]
}

func (ps *packets) at(i int) []byte {
	if i == 0 {
		return ps.bytes[:ps.ends[0]]
	}
	return ps.bytes[ps.ends[i-1]:ps.ends[i]]
}

func (ps *packets) all() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for i := 0; i < ps.len() && yield(i, ps.at(i)); i++ {
		}
	}
}
