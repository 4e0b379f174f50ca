package session

import (
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/base/checksum"
)

func TestAMarkLeavesAHeaderSound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := Packet(rapid.SliceOfN(rapid.Byte(), 20, 20).Draw(t, "header"))
		p[0], p[9], p[10], p[11] = 0x45, udpProtocol, 0, 0
		binary.BigEndian.PutUint16(p[10:], ^checksum.Sum(p, 0))
		congestion := p[1] & 3
		if p.Mark(); !p.Voice() || p[1]&3 != congestion || checksum.Sum(p, 0) != 0xffff {
			t.Fatalf("it is %x", p)
		}
	})
}

func TestAFullListOfGrantsDropsOnlyOneThatIsReleased(t *testing.T) {
	var l VoiceGrants
	live := func(call uint64) VoiceGrant {
		return VoiceGrant{Call: call, Author: 1, Number: 1, Media: Media{Far: 1}}
	}
	for call := range uint64(maxVoiceGrants + 1) {
		l = l.With(live(call + 1))
	}
	extra := live(maxVoiceGrants + 1)
	next := l.With(VoiceGrant{Call: 2, Author: 1, Number: 2}).With(extra)
	if l.Knows(&extra) || l.Of(2) != live(2) || !next.Knows(&extra) || len(next) != maxVoiceGrants || next.Of(1) != live(1) {
		t.Errorf("%+v became %+v", l, next)
	}
}
