package home

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// Bug 937. The giver has a lower prefix than the address's last session, so it can never give that address out.
func TestAnAddressThatItsAllocatorCannotUseCanBeFixedWhereItWas(t *testing.T) {
	p := newPair(t)
	change := func(f *fixture, action admin.Action, a session.Address) {
		f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: action, Address: a}, 0)
	}
	settle := func() {
		for range 2 {
			p.taker.confirm(otherGround, source)
			deliver(p.taker, p.fixture)
			deliver(p.fixture, p.taker)
		}
	}
	detach := func(l *liveSession) {
		p.taker.Rehoming.takeReport(source, &peer.Surrender{Ref: l.ref(), Detach: true}, 0)
		settle()
	}
	address := p.attach(source).address
	change(p.fixture, admin.FixAddress, 0)
	detach(p.move())
	last := p.taker.attach(source).id
	detach(p.taker.sessions.Get(last))
	for _, asked := range []session.Address{address, 0} {
		change(p.taker, admin.UnfixAddress, 0)
		settle()
		p.require(!p.Addresses.poolOf(address).reserve(address), "the giver would give the address to a lower session")
		p.taker.sub().latest = 0 // as for a new SIM
		change(p.taker, admin.FixAddress, asked)
		p.require(p.taker.sub().fixed == address && len(p.taker.Addresses.loans.resting) == 0, "asking for %v fixes %v", asked, p.taker.sub().fixed)
	}
	p.Rehoming.unpack(p.taker.Rehoming.pack(0, &parcel{}), 0)
	p.require(p.Addresses.loans.lastUsers[address] == last && len(p.taker.Addresses.loans.lastUsers) == 0, "the address's last session does not move with it")
}
