// Package stream carries entries from one shard's state to another's, in order
// and exactly once, over a network that may lose, repeat and reorder.
//
// Both ends are replicated state: the sender keeps each entry until it has
// logged that the receiver has it, and the receiver logs a batch before it acts
// on it. Only the pacing, in Sender and Receiver, belongs to the leader of the
// day. The package is pure.
package stream

import (
	"encoding/binary"
	"slices"

	"baton/internal/base/memory"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Lane separates the streams between two shards.
type Lane uint8

// The lanes.
const (
	Feed    Lane = iota // home to owners, grantees and anchors
	Report              // serving core to home
	Usage               // serving core to the home's ledger: submitted records
	Counts              // serving core to home: running counts, which a full ledger does not hold up
	Waiting             // is not sent: see waiting.go
	lanes
)

// Key names a stream by its other end.
type Key struct {
	Peer session.ShardID
	Lane Lane
}

// Code implements wire.Coder.
func (k *Key) Code(c *wire.Codec) {
	wire.Int(c, &k.Peer)
	wire.Int(c, &k.Lane)
	if k.Lane >= lanes {
		c.Fail()
	}
}

// Position counts a stream's entries from zero.
type Position uint64

// Options say how an entry travels.
type Options struct {
	Urgent bool // it does not wait for a batch to fill
	// Barrier is a log index. The entry, and all behind it, wait until every
	// replica of the sender has applied that index or stopped forwarding.
	Barrier uint64
}

type mark struct {
	end     uint64 // of the entry's bytes, counted from the start of the stream
	barrier uint64
	sum     Sum // after the entry
	urgent  bool
}

// Outbox is the sending end of a stream.
type Outbox struct {
	Key    Key
	first  Position
	offset uint64 // of data[0], counted from the start of the stream
	data   []byte // each entry is a length and its bytes
	marks  []mark
	urgent Position // one past the last urgent entry

	set      *Set     // or nil
	pressing Position // likewise, but for those that were Routine. It is not replicated.

	sum        Sum      // before first
	summedFrom Position // an earlier release made the entries before it
}

// First returns the position before which every replica of the receiver has applied everything.
func (o *Outbox) First() Position { return o.first }

// End returns the position that the next entry will get.
func (o *Outbox) End() Position { return o.first + Position(len(o.marks)) }

// Len returns how many entries are kept.
func (o *Outbox) Len() int { return len(o.marks) }

// Append copies an entry to the end of the stream.
func (o *Outbox) Append(entry []byte, opt Options) {
	o.data = append(binary.AppendUvarint(memory.MakeRoom(o.data), uint64(len(entry))), entry...)
	o.marks = append(memory.MakeRoom(o.marks), mark{o.offset + uint64(len(o.data)), opt.Barrier, o.sumAfter(o.End(), entry), opt.Urgent})
	if opt.Urgent {
		o.urgent = o.End()
	}
	if opt.Urgent && (o.set == nil || !o.set.Routine) {
		o.pressing = o.End()
	}
}

// Presses reports whether an urgent entry that is no routine lies at or after a position.
func (o *Outbox) Presses(from Position) bool { return o.pressing > from }

// Trim drops the entries before p.
func (o *Outbox) Trim(p Position) {
	if p <= o.first || p > o.End() {
		return
	}
	cut := o.start(p)
	o.sum = o.sumAt(p)
	o.data, o.marks = drop(o.data, int(cut)), drop(o.marks, int(p-o.first))
	o.first, o.offset = p, o.offset+cut
}

// drop removes the first n elements. A steady stream keeps its buffer, one that
// has drained gives it up, and a long backlog is not copied.
func drop[T any](s []T, n int) []T {
	switch left := len(s) - n; {
	case left > 4*n:
		return s[n:]
	case len(s) < cap(s)/16:
		return slices.Clone(s[n:])
	default:
		return s[:copy(s, s[n:])]
	}
}

// Entry returns the entry at a position from First up to End. The caller must not keep it.
func (o *Outbox) Entry(p Position) []byte {
	data := o.data[o.start(p):]
	length, at := binary.Uvarint(data)
	return data[at:][:length]
}

// start returns where in data the entry at p begins.
func (o *Outbox) start(p Position) uint64 {
	if p == o.first {
		return 0
	}
	return o.marks[p-o.first-1].end - o.offset
}

func (o *Outbox) code(c *wire.Codec) {
	o.Key.Code(c)
	wire.Int(c, &o.first)
	wire.Int(c, &o.offset)
	wire.Int(c, &o.urgent)
	c.Bytes(&o.data)
	if c.Reading() {
		o.data = append([]byte(nil), o.data...)
	}
	wire.List(c, &o.marks, func(m *mark, c *wire.Codec) {
		wire.Int(c, &m.end)
		wire.Int(c, &m.barrier)
		c.Bool(&m.urgent)
	})
	o.codeSums(c)
}

// Batch is a run of entries. An empty one only asks for an Ack.
type Batch struct {
	Lane   Lane
	From   Position
	Count  uint32
	Urgent bool
	Data   []byte

	Sum      Sum    // of the stream's entries before From, not of Data
	Unsummed uint32 // how many of its first entries an earlier release made
}

// Code implements wire.Coder.
func (b *Batch) Code(c *wire.Codec) {
	wire.Int(c, &b.Lane)
	if b.Lane >= Waiting { // only the lanes before it are sent
		c.Fail()
	}
	wire.Int(c, &b.From)
	wire.Int(c, &b.Count)
	c.Bool(&b.Urgent)
	c.Bytes(&b.Data)
	if !c.Since(3) {
		b.Unsummed = b.Count
		return
	}
	wire.Int(c, &b.Sum)
	wire.Int(c, &b.Unsummed)
}

// End returns the position after the batch's last entry.
func (b *Batch) End() Position { return b.From + Position(b.Count) }

// Inbox is the receiving end of a stream.
type Inbox struct {
	Key  Key
	Next Position
	sum  Sum // before Next
}

// Accept passes on the entries of b that are next in order and follow those that it has taken. It ignores the rest.
func (in *Inbox) Accept(b *Batch, apply func(entry []byte)) {
	sum := b.Sum
	for p, entry := range b.Entries() {
		if p > in.Next || p == in.Next && sum != in.sum {
			return
		}
		sum = b.sumAfter(sum, p, entry)
		if p == in.Next {
			in.Next, in.sum = p+1, sum
			apply(entry)
		}
	}
}

// Set is all the streams of a shard. The zero Set is empty.
type Set struct {
	Outboxes []*Outbox // in order of first use
	inboxes  []*Inbox
	out      map[Key]*Outbox
	in       map[Key]*Inbox
	old      bool // see FollowOldRules

	// Routine says that what is being appended now is a storm's routine, however urgent it is marked. It is not replicated.
	Routine bool
}

// To returns an outbox, creating it if need be.
func (s *Set) To(k Key) *Outbox {
	if s.out[k] == nil {
		if s.out == nil {
			s.out = map[Key]*Outbox{}
		}
		s.out[k] = &Outbox{Key: k, set: s}
		if s.old {
			s.out[k].summedFrom = never
		}
		s.Outboxes = append(s.Outboxes, s.out[k])
	}
	return s.out[k]
}

// From returns an inbox, creating it if need be.
func (s *Set) From(k Key) *Inbox {
	if s.in[k] == nil {
		if s.in == nil {
			s.in = map[Key]*Inbox{}
		}
		s.in[k] = &Inbox{Key: k}
		s.inboxes = append(s.inboxes, s.in[k])
	}
	return s.in[k]
}

// Find returns an outbox without creating it, or nil.
func (s *Set) Find(k Key) *Outbox { return s.out[k] }

// End returns the end of an outbox without creating it.
func (s *Set) End(k Key) Position {
	if o := s.out[k]; o != nil {
		return o.End()
	}
	return 0
}

// Kept returns how many entries an outbox keeps, without creating it.
func (s *Set) Kept(k Key) int {
	if o := s.out[k]; o != nil {
		return o.Len()
	}
	return 0
}

// Next returns the position of an inbox without creating it.
func (s *Set) Next(k Key) Position { return s.Taken(k).At }

// Taken is Next, with the sum.
func (s *Set) Taken(k Key) Point {
	if in := s.in[k]; in != nil {
		return Point{in.Next, in.sum}
	}
	return Point{}
}

// Backlog returns how many entries wait in a lane's outboxes.
func (s *Set) Backlog(lane Lane) (n int) {
	for _, o := range s.Outboxes {
		if o.Key.Lane == lane {
			n += o.Len()
		}
	}
	return n
}

// Tagged counts the entries that begin with a tag, among the first few of each of a lane's outboxes.
func (s *Set) Tagged(lane Lane, tag byte) (n int) {
	const few = 16
	for _, o := range s.Outboxes {
		for p := o.first; o.Key.Lane == lane && p < min(o.End(), o.first+few); p++ {
			if entry := o.Entry(p); len(entry) > 0 && entry[0] == tag {
				n++
			}
		}
	}
	return n
}

// Bytes returns what the entries in a lane's outboxes take.
func (s *Set) Bytes(lane Lane) (n int) {
	for _, o := range s.Outboxes {
		if o.Key.Lane == lane {
			n += len(o.data)
		}
	}
	return n
}

// Code implements wire.Coder. It reads into an empty Set.
func (s *Set) Code(c *wire.Codec) {
	for i := range c.Count(len(s.Outboxes)) {
		if !c.Reading() {
			s.Outboxes[i].code(c)
			continue
		}
		var o Outbox
		o.code(c)
		*s.To(o.Key) = o
	}
	for i := range c.Count(len(s.inboxes)) {
		var in Inbox
		if !c.Reading() {
			in = *s.inboxes[i]
		}
		in.Key.Code(c)
		wire.Int(c, &in.Next)
		if c.Since(3) {
			wire.Int(c, &in.sum)
		}
		*s.From(in.Key) = in
	}
}
