package shard

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/protocol/stream"
)

const unknownKind = 99

func entryOf(logged ...wire.Coder) []byte {
	entry := []byte{byte(level.Newest), 0}
	for _, command := range logged {
		entry = commands.Append(entry, command)
	}
	return entry
}

func TestAReplicaHaltsByNameAtWhatItCannotApply(t *testing.T) {
	for want, entry := range map[string][]byte{
		"feed entry of kind 99":         entryOf(&inbound{firstHome, *batchOf(stream.Feed, []byte{unknownKind})}),
		"report of kind 99":             entryOf(&inbound{firstHome, *batchOf(stream.Report, []byte{unknownKind})}),
		"operator's request of kind 99": entryOf(&operation{call: call{request: []byte{unknownKind}}}),
		"command of kind 99":            append(entryOf(&trim{}), unknownKind),
	} {
		l := newLone(t, federationtest.Ground)
		replicated{l.Shard}.Apply(100, entry)
		_, err := l.Flush()
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnUnknownEntryStaysWithItsSender(t *testing.T) {
	for _, lane := range []stream.Lane{stream.Feed, stream.Report} {
		l := newLone(t, federationtest.Ground)
		l.Receive(federationtest.Ground, envelopeOf(batchOf(lane, []byte{unknownKind})))
		l.run()
		next, warnings := l.machine.streams.Next(stream.Key{Peer: firstHome, Lane: lane}), fmt.Sprint(l.Status().Warnings)
		if next != 0 || !strings.Contains(warnings, "of kind 99") {
			t.Errorf("lane %d stands at %d, with the warnings %s", lane, next, warnings)
		}
	}
}
