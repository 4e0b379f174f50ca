package assoc

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maxAhead is as far past the cumulative TSN as a SACK can name.
	maxAhead = math.MaxUint16
	// A SACK has at most so many gap blocks and duplicate TSNs, and so fits a packet.
	maxGapBlocks, maxDuplicates = 256, 16
)

// fragment is a DATA chunk: a message, or a part of one.
type fragment struct {
	tsn         uint32
	flags       byte
	stream, ssn uint16
	ppid        uint32
	data        []byte
}

// parseFragment's data is a part of the chunk.
func parseFragment(c chunk) (fragment, bool) {
	v := c.value
	if len(v) <= dataBytes {
		return fragment{}, false
	}
	return fragment{be.Uint32(v), c.flags, be.Uint16(v[4:]), be.Uint16(v[6:]), be.Uint32(v[8:]), v[dataBytes:]}, true
}

func (f *fragment) size() int { return padded(chunkHeaderBytes + dataBytes + len(f.data)) }

func (f *fragment) append(p []byte) []byte {
	p = be.AppendUint16(append(p, chunkData, f.flags), uint16(chunkHeaderBytes+dataBytes+len(f.data)))
	p = be.AppendUint32(be.AppendUint16(be.AppendUint16(be.AppendUint32(p, f.tsn), f.stream), f.ssn), f.ppid)
	return pad(append(p, f.data...), len(f.data))
}

// cost is what data takes of a window.
func cost(data []byte) int { return chunkCost + len(data) }

type early struct {
	fragment
	kept bool
}

// receiver is an association's inward half (clause 6.2). It never drops what it has acknowledged.
type receiver struct {
	cumulative uint32  // every TSN up to this has come
	early      []early // later ones, in order
	partial    Message // the beginning of one, if it has Data
	inbox      []*Received
	held       int // the cost of early and inbox

	// Since the last Flush:
	completed []*Received
	joined    []uint32 // the early fragments that had records

	discards   bool // its user has shut the association down, so what comes is only acknowledged
	sackDue    bool
	advertised int
	duplicates []uint32
}

func (r *receiver) room() int { return max(Window-r.held, 0) }

// take keeps a copy of a fragment, unless it has no room. One with no data is only acknowledged.
func (r *receiver) take(f fragment) error {
	r.sackDue = true
	ahead := int32(f.tsn - r.cumulative)
	at, known := slices.BinarySearchFunc(r.early, ahead, func(e early, ahead int32) int { return cmp.Compare(int32(e.tsn-r.cumulative), ahead) })
	switch {
	case ahead <= 0 || known:
		if len(r.duplicates) < maxDuplicates {
			r.duplicates = append(r.duplicates, f.tsn)
		}
		return nil
	case ahead > maxAhead:
		return nil
	case r.room() == 0 && (ahead > 1 || len(r.inbox) > 0): // but early ones must not keep out the one that they wait for
		return nil
	}
	f.data = slices.Clone(f.data)
	if ahead > 1 {
		r.early, r.held = slices.Insert(r.early, at, early{fragment: f}), r.held+cost(f.data)
		return nil
	}
	err := r.join(f)
	for err == nil && len(r.early) > 0 && r.early[0].tsn == r.cumulative+1 {
		if r.early[0].kept {
			r.joined = append(r.joined, r.early[0].tsn)
		}
		f, r.early[0], r.early = r.early[0].fragment, early{}, r.early[1:]
		r.held -= cost(f.data)
		err = r.join(f)
	}
	return err
}

// join takes the next fragment in order. A message's fragments have consecutive TSNs (clause 6.9).
func (r *receiver) join(f fragment) error {
	r.cumulative = f.tsn
	switch first, begun := f.flags&flagFirst != 0, len(r.partial.Data) > 0; {
	case len(f.data) == 0 || r.discards:
		return nil
	case first == begun || begun && f.stream != r.partial.Stream:
		return ErrProtocol
	case len(r.partial.Data)+len(f.data) > MaxMessage:
		return ErrTooLong
	case first:
		r.partial = Message{f.stream, f.ppid, f.data}
	default:
		r.partial.Data = append(r.partial.Data, f.data...)
	}
	if f.flags&flagLast != 0 {
		m := &Received{Message: r.partial, tsn: f.tsn}
		r.inbox, r.completed, r.held = append(r.inbox, m), append(r.completed, m), r.held+cost(m.Data)
		r.partial = Message{}
	}
	return nil
}

func (r *receiver) read() (m *Received) {
	if len(r.inbox) == 0 {
		return nil
	}
	m, r.inbox[0], r.inbox = r.inbox[0], nil, r.inbox[1:]
	r.held -= cost(m.Data)
	if r.room() >= r.advertised+Window/4 { // the peer may be waiting for room
		r.sackDue = true
	}
	return m
}

func (r *receiver) appendSack(p []byte) []byte {
	var blocks []uint16 // the first and last of each, from the cumulative TSN
	for _, f := range r.early {
		switch offset, n := uint16(f.tsn-r.cumulative), len(blocks); {
		case n > 0 && blocks[n-1]+1 == offset:
			blocks[n-1] = offset
		case n < 2*maxGapBlocks:
			blocks = append(blocks, offset, offset)
		}
	}
	r.sackDue, r.advertised = false, r.room()
	p = be.AppendUint16(append(p, chunkSack, 0), uint16(chunkHeaderBytes+sackBytes+2*len(blocks)+4*len(r.duplicates)))
	p = be.AppendUint32(be.AppendUint32(p, r.cumulative), uint32(r.advertised))
	p = be.AppendUint16(be.AppendUint16(p, uint16(len(blocks)/2)), uint16(len(r.duplicates)))
	for _, offset := range blocks {
		p = be.AppendUint16(p, offset)
	}
	for _, tsn := range r.duplicates {
		p = be.AppendUint32(p, tsn)
	}
	r.duplicates = r.duplicates[:0]
	return p
}
