package operator

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"baton/internal/model/federation"
	dt "baton/internal/operator/diameter/diametertest"
	"baton/internal/verify/nr"
)

const aar, str = 265, 275

func startWithIMS(t testing.TB) *site {
	s := newSite(t)
	s.initWithEdges(3, 1)
	topology := s.topology()
	addIMS(&topology.File)
	must(t, topology.Save(filepath.Join(s.dir, federation.FileName)))
	s.up()
	return s
}

// imsUE returns a UE that has an IMS session, and that session's address.
func (a *air) imsUE(subscriber int, at *tower) (u *nr.UE, address netip.Addr) {
	u = a.ue(subscriber)
	u.WantsIMS = true
	a.loop.Do(func() { u.SwitchOn(at.GNB) })
	a.await("the UE has an IMS session", func() bool {
		address = u.IMS.Address
		return u.ServingOn(&u.IMS)
	})
	return u, address
}

// audio describes a stream between a UE and some far end, and its RTCP before it.
func audio(ue netip.Addr, far string, with ...*dt.AVP) *dt.AVP {
	flows := func(usage uint32, port int) *dt.AVP {
		return dt.Group(519, dt.Number(512, usage),
			dt.Text(507, fmt.Sprintf("permit out 17 from %s to %v %d", far, ue, 1000+port)), dt.Text(507, fmt.Sprintf("permit in 17 from %v to %s %d", ue, far, port)))
	}
	return dt.Group(517, append(with, dt.Number(520, 0), flows(1, 6001), flows(0, 6000))...)
}

func (c *cscf) authorize(call string, ue netip.Addr, media ...*dt.AVP) dt.Message {
	return c.Ask(dt.Rx, aar, call, append(media, dt.Text(avp.FramedIPAddress, string(ue.AsSlice())))...)
}

func TestThePolicyFunctionAnswersRx(t *testing.T) {
	t.Parallel()
	s := startWithIMS(t)
	s.provision(1)
	a := s.air()
	cell := a.tower(1)
	u, address := a.imsUE(0, cell)
	leader := s.firstLeader()
	other := slices.DeleteFunc([]string{"ground-1.0.0", "ground-1.0.1"}, func(name string) bool { return name == leader })[0]
	p, relay := s.cscf("p", leader), farEnd.Addr().String()
	hasFlow := func() (has bool) {
		a.loop.Do(func() {
			has = u.IMS.HasVoiceFlow && slices.Equal(u.IMS.VoiceTo, []netip.AddrPort{netip.AddrPortFrom(farEnd.Addr(), 6000)})
		})
		return has
	}
	grants := func(p *cscf, call string) {
		t.Helper()
		if p.gets(2001, p.authorize(call, address, audio(address, relay))); !hasFlow() {
			t.Fatalf("%s is granted before its flow is there", call)
		}
	}
	awaitRelease := func() { a.await("the flow is released", func() bool { return !u.IMS.HasVoiceFlow }) }

	p.gets(2001, p.authorize("signalling", address))
	p.gets(2001, p.authorize("video", address, audio(address, relay, dt.Number(520, 1))))
	p.gets(-5062, p.authorize("internet", address, audio(address, "203.0.113.9")))
	p.gets(-5062, p.authorize("subnet", address, audio(address, relay+"/8")))
	p.gets(-5065, p.authorize("nobody", address.Next(), audio(address.Next(), relay)))
	p.gets(-5065, p.authorize("outside", farEnd.Addr()))
	p.gets(5004, p.authorize("IPv6", netip.IPv6Loopback()))
	p.gets(5005, p.Ask(dt.Rx, aar, "no address"))
	p.gets(5002, p.Ask(dt.Rx, str, "internet"))
	p.gets(3007, p.challenge(0))
	a.loop.Do(func() { cell.Full = true })
	p.gets(-4261, p.authorize("no room", address, audio(address, relay)))
	a.loop.Do(func() { cell.Full = false })
	if hasFlow() {
		t.Fatal("it has a flow already")
	}

	grants(p, "first")
	p.gets(2001, p.Ask(dt.Rx, aar, "first", dt.Group(517, dt.Number(511, 4))))
	awaitRelease()
	grants(p, "first")
	p.gets(2001, p.Ask(dt.Rx, str, "first"))
	awaitRelease()

	// Bug 2440: a caller hangs up before the AAR is answered.
	for i := range 5 {
		call := fmt.Sprint("cancelled ", i)
		grant := p.Request(dt.Rx, aar, call, audio(address, relay), dt.Text(avp.FramedIPAddress, string(address.AsSlice())))
		p.gets(2001, p.ExchangeAfter(grant, p.Request(dt.Rx, str, call)))
		awaitRelease()
	}

	// A call outlives the node that granted it, and another can go on with it.
	grants(p, "second")
	s.signal(leader, syscall.SIGKILL)
	p = s.cscf("p", other)
	eventually(t, func() error {
		if answer := p.authorize("second", address, audio(address, relay)); answer.Result() != 2001 || !hasFlow() {
			return fmt.Errorf("%v", answer)
		}
		return nil
	})
	p.gets(2001, p.Ask(dt.Rx, str, "second"))
	awaitRelease()
}

// BenchmarkVoiceGrant times AAR, whose answer waits for the gNB and the UE. The radio takes 1 ms each way.
func BenchmarkVoiceGrant(b *testing.B) {
	s := startWithIMS(b)
	s.provision(1)
	a := s.air()
	u, address := a.imsUE(0, a.tower(1))
	p := s.cscf("p", "ground-1.0.0")
	var took []time.Duration
	for b.Loop() {
		call, began := strings.Repeat("c", 1+len(took)), time.Now()
		p.gets(2001, p.authorize(call, address, audio(address, farEnd.Addr().String())))
		took = append(took, time.Since(began))
		p.gets(2001, p.Ask(dt.Rx, str, call))
		a.await("the flow is released", func() bool { return !u.IMS.HasVoiceFlow })
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "ms-median")
	b.ReportMetric(took[len(took)-1].Seconds()*1000, "ms-longest")
}
