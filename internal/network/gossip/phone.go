package gossip

import (
	"errors"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/pki"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/signed"
)

const (
	// RadioPollEvery is how often a phone asks which revision its core has.
	RadioPollEvery = 5 * time.Second
	// A phone asks for partsAtOnce every partsEvery, which takes 300 kbit/s of its radio each way.
	partsAtOnce = 8
	partsEvery  = 250 * time.Millisecond
)

// Download is a phone's way to the public part of each new federation file. It is a pure state machine for one goroutine.
type Download struct {
	writer  *radio.Writer
	reader  radio.Reader
	fetched func(signed.Document)

	have      uint64 // the phone's revision
	source    session.NodeID
	polls     int
	pollAt    mono.Time // a download that makes no progress ends then
	partsAt   mono.Time
	listening bool // source has yet to answer, or to send the last part

	revision uint64
	file     []byte   // nil unless a download is under way
	missing  []uint32 // the offsets of the parts that have yet to come
}

// NewDownload returns a Download that gives fetched each later file, unchecked: see OpenPublic.
func NewDownload(out udp.Sender, fetched func(signed.Document)) *Download {
	return &Download{writer: radio.NewWriter(out, 0), fetched: fetched}
}

// Flush asks the nodes of a shard whose core covers the phone, each in turn, and returns when to call it again.
func (d *Download) Flush(now mono.Time, t *federation.Topology, shard session.ShardID) mono.Time {
	if t.AuthorityKey == "" || t.Replicas(shard) == 0 { // a file from before level 4 has no key
		return mono.Never
	}
	d.have = t.Revision
	if now >= d.pollAt {
		d.polls++
		d.source, d.pollAt, d.listening, d.file = shard.Node(d.polls%t.Replicas(shard)), now.Add(RadioPollEvery), true, nil
		d.ask(t, &radio.AskFile{})
	}
	if d.file == nil {
		return d.pollAt
	}
	if now >= d.partsAt {
		d.partsAt = now.Add(partsEvery)
		for _, offset := range d.missing[:min(len(d.missing), partsAtOnce)] {
			d.ask(t, &radio.AskFile{Offset: offset, Room: make([]byte, d.partBytes(offset))})
		}
	}
	return min(d.partsAt, d.pollAt)
}

func (d *Download) partBytes(offset uint32) int {
	return min(len(d.file)-int(offset), radio.FilePartBytes)
}

func (d *Download) ask(t *federation.Topology, m *radio.AskFile) {
	if node := t.Node(d.source); node != nil {
		d.writer.Clear(radio.Path{To: session.EndpointOf(node.Address), Node: d.source}, m)
		d.writer.Flush()
	}
}

// Receive looks at a datagram from the radio, and leaves it as it is.
func (d *Download) Receive(now mono.Time, datagram []byte) {
	r := &d.reader
	if !d.listening || !r.Reset(datagram) || r.Node != d.source {
		return
	}
	for r.Next() {
		if r.Kind != radio.KindClear {
			continue
		}
		if part, ok := r.Clear().(*radio.FilePart); ok && d.listening {
			d.take(now, part)
		}
	}
}

func (d *Download) take(now mono.Time, part *radio.FilePart) {
	if d.file == nil {
		d.begin(now, part)
		return
	}
	i, wanted := slices.BinarySearch(d.missing, part.Offset)
	if !wanted || part.Revision != d.revision || len(part.Data) != d.partBytes(part.Offset) {
		return
	}
	copy(d.file[part.Offset:], part.Data)
	d.missing, d.pollAt = slices.Delete(d.missing, i, i+1), now.Add(RadioPollEvery)
	if len(d.missing) > 0 {
		return
	}
	var file signed.Document
	if wire.Decode(d.file, &file) == nil {
		d.fetched(file)
	}
	d.file, d.listening = nil, false
}

func (d *Download) begin(now mono.Time, answer *radio.FilePart) {
	d.listening = answer.Revision > d.have && answer.Size > 0 && answer.Size <= yamlfile.MaxBytes
	if !d.listening {
		return
	}
	d.revision, d.file, d.missing, d.partsAt = answer.Revision, make([]byte, answer.Size), nil, now
	for offset := uint32(0); offset < answer.Size; offset += radio.FilePartBytes {
		d.missing = append(d.missing, offset)
	}
}

// OpenPublic returns the file in a document, if the authority that old names has signed it for phones. It looks up no name.
func OpenPublic(d signed.Document, old *federation.Topology) (*federation.Topology, error) {
	if d.Kind != signed.PublicFile {
		return nil, errors.New("it is not a federation file for phones")
	}
	text, err := d.Open(pki.PublicKey(old.AuthorityKey).VerifyFile)
	if err != nil {
		return nil, err
	}
	return parse(d.Version, text)
}
