package mesh

import "testing"

func TestEachFieldOfARoomIsReadBackWithOrWithoutTheOthers(t *testing.T) {
	for fields := range 16 {
		var sent room
		if fields&1 != 0 {
			sent.level = 57
		}
		if fields&2 != 0 {
			sent.passes = 0x2345
		}
		if fields&4 != 0 {
			sent.steal = 40
		}
		sent.full = fields&8 != 0
		var p peer
		p.table.reset(1)
		if rest := p.takeRoom(1, 0, sent.append(make([]byte, 2*entrySize))); p.room != sent || len(rest) != 2*entrySize {
			t.Errorf("%+v is read as %+v, after %d bytes", sent, p.room, len(rest))
		}
	}
}
