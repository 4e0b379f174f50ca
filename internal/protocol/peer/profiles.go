package peer

import (
	"baton/internal/base/wire"
	"baton/internal/protocol/stream"
)

// AskProfiles asks a home for the Updates in the sender's feed, from a position on. A replica sends it when its log has fallen behind that feed.
type AskProfiles struct{ From stream.Position }

// Profiles answers AskProfiles with every Update and Recall from From up to End.
type Profiles struct {
	From, End stream.Position
	More      bool // the feed goes on after End
	Updates   []Update
	Recalls   []Recall
}

// Code implements wire.Coder.
func (m *AskProfiles) Code(c *wire.Codec) { wire.Int(c, &m.From) }

// Code implements wire.Coder.
func (m *Profiles) Code(c *wire.Codec) {
	wire.Int(c, &m.From)
	wire.Int(c, &m.End)
	c.Bool(&m.More)
	wire.List(c, &m.Updates, (*Update).Code)
	wire.List(c, &m.Recalls, (*Recall).Code)
}

// These bound the work and the size of one answer.
const (
	entriesPerProfiles = 16384
	updatesPerProfiles = 1024
)

var updateTag, recallTag = FeedEntries.Append(nil, &Update{})[0], FeedEntries.Append(nil, &Recall{})[0]

// Answer reads the answer from the asker's feed.
func (m *AskProfiles) Answer(feed *stream.Outbox) *Profiles {
	p := &Profiles{From: m.From, End: max(m.From, feed.First())}
	for end := min(feed.End(), p.End+entriesPerProfiles); p.End < end && len(p.Updates)+len(p.Recalls) < updatesPerProfiles; p.End++ {
		if entry := feed.Entry(p.End); entry[0] == updateTag || entry[0] == recallTag {
			switch e := FeedEntries.Decode(entry).(type) {
			case *Update:
				p.Updates = append(p.Updates, *e)
			case *Recall:
				p.Recalls = append(p.Recalls, *e)
			}
		}
	}
	p.More = p.End < feed.End()
	return p
}
