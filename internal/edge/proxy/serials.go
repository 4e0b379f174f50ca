package proxy

import (
	"baton/internal/base/wire"
	"baton/internal/edge/records"
)

// Serials come round after 2^32 UEs. Until then the last is the greatest in the records. From then on it has a record of its own.

// nextSerial returns one that no UE has.
func (p *Proxy) nextSerial() uint32 {
	for p.serial++; p.serial == 0 || p.serialsWrapped && p.records.Get(records.ProxyUE, uint64(p.serial)) != nil; p.serial++ {
		p.serialsWrapped = true
	}
	if p.serialsWrapped {
		c := wire.Writer(nil)
		wire.Int(&c, &p.serial)
		p.records.Put(records.LastSerial, 0, c.Buffer())
	}
	return p.serial
}

// resumeSerials precedes the reading of any UE's record.
func (p *Proxy) resumeSerials() {
	if kept := p.records.Get(records.LastSerial, 0); kept != nil {
		c := wire.Reader(kept)
		wire.Int(&c, &p.serial)
		p.serialsWrapped = true
	}
}

// noteSerial takes that of a record.
func (p *Proxy) noteSerial(s Serial) {
	if !p.serialsWrapped {
		p.serial = max(p.serial, uint32(s))
	}
}

// isOlder reports whether one serial was given out before another.
func (p *Proxy) isOlder(s, than Serial) bool {
	if p.serialsWrapped {
		return p.serial-uint32(s) > p.serial-uint32(than)
	}
	return s < than
}
