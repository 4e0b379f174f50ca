package sim

import (
	"net/netip"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/phone"
)

func TestIdlePhoneIsReachedAtANewAddress(t *testing.T) {
	l := usual()
	l.keepAlive = 15 * second
	for name, learn := range map[string]func(scene, *handset){
		"by its keep-alive": func(s scene, _ *handset) { s.run(l.keepAlive) },
		"at once, if it is told": func(s scene, h *handset) {
			h.do(func(b *phone.Beam, now mono.Time) { b.Readdressed(now, 0) })
			s.run(100 * ms)
		},
	} {
		stage(t, name, 2, l, func(s scene) {
			a, gone := s.attached(planeA), s.provisioned(planeA).handset
			h := a.handset
			s.handsets[h.endpoint.Port()-1] = gone // what is sent to the old port is lost
			s.handsets = append(s.handsets, h)
			h.endpoint = netip.AddrPortFrom(phonesAddress, uint16(len(s.handsets)))
			learn(s, h)
			s.send(nil, a, dataFlow)
			s.run(200 * ms)
			s.requireEachPacketOnce()
		})
	}
}
