package operator

import (
	"encoding/hex"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"baton/internal/model/federation"
	dt "baton/internal/operator/diameter/diametertest"
	"baton/internal/protocol/aka"
)

const imsDomain = "ims.mnc001.mcc001.3gppnetwork.org"

// Cx's commands and AVPs, and some values of Server-Assignment-Type.
const (
	uar, sar, lir, mar, rtr = 300, 301, 302, 303, 304

	publicID, serverName, capabilities, userData, scheme, authenticate, authorization, authItem, assignmentType = 601, 602, 603, 606, 608, 609, 610, 612, 614

	registers, deregisters, failsAuthentication = 1, 5, 9
)

func (s *site) withIMS() *site {
	s.ok("apply", "--wait", "1m", s.wish(addIMS))
	return s
}

// addIMS has every node of the first shard take Diameter, from a P-CSCF, an I-CSCF and two S-CSCFs.
func addIMS(f *federation.File) {
	local := netip.MustParseAddr("127.0.0.1")
	d := federation.Diameter{Peers: []federation.DiameterPeer{
		{Host: "p", Role: federation.PCSCF, Address: local}, {Host: "i", Role: federation.ICSCF, Address: local},
		{Host: "s1", Role: federation.SCSCF, Address: local, URI: "sip:s1"}, {Host: "s2", Role: federation.SCSCF, Address: local, URI: "sip:s2"},
	}}
	for replica, node := range f.Cores[0].Shards[0].Nodes {
		at := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.38"), node.Address.Port())
		d.Listen = append(d.Listen, federation.DiameterListener{Node: fmt.Sprint("ground-1.0.", replica), At: at})
	}
	f.Access.IMS = federation.IMS{PCSCF: []netip.Addr{farEnd.Addr()}, Diameter: d}
}

// cscf is a peer of one node.
type cscf struct {
	*dt.Peer
	site     *site
	topology *federation.Topology
	host     string
}

func (s *site) cscf(host, node string) *cscf {
	c, application := &cscf{site: s, topology: s.topology(), host: host}, uint32(dt.Cx)
	if host == "p" {
		application = dt.Rx
	}
	eventually(s.t, func() error {
		conn, err := net.Dial("tcp4", c.topology.Access.IMS.Diameter.ListenerOf(node).String())
		if err != nil {
			return err
		}
		s.t.Cleanup(func() { _ = conn.Close() })
		var answer dt.Message
		c.Peer, answer = dt.Greet(conn, host, imsDomain, application)
		c.gets(2001, answer)
		return nil
	})
	return c
}

func (c *cscf) gets(want int, answer dt.Message) dt.Message {
	c.site.t.Helper()
	if answer.Result() != want {
		c.site.t.Fatalf("%s wants %d, and is answered %v", c.host, want, answer)
	}
	return answer
}

func (c *cscf) about(command uint32, subscriber int, with ...*dt.AVP) dt.Message {
	private := imsiOf(c.topology, subscriber) + "@" + imsDomain
	return c.Ask(dt.Cx, command, "s;1", append(with, dt.Text(avp.UserName, private), dt.Text(publicID, "sip:"+private), dt.Text(serverName, "sip:"+c.host))...)
}

func (c *cscf) challenge(subscriber int, refusal ...*dt.AVP) dt.Message {
	return c.about(mar, subscriber, dt.Group(authItem, append(refusal, dt.Text(scheme, "Digest-AKAv1-MD5"))...))
}

func (c *cscf) assign(subscriber int, kind uint32) dt.Message {
	return c.about(sar, subscriber, dt.Number(assignmentType, kind))
}

func (c *cscf) register(subscriber int) dt.Message {
	c.site.t.Helper()
	c.gets(2001, c.challenge(subscriber))
	return c.gets(2001, c.assign(subscriber, registers))
}

func (c *cscf) locate(uri string) dt.Message { return c.Ask(dt.Cx, lir, "s;1", dt.Text(publicID, uri)) }

// finds fails unless calls to a subscriber's number go to an S-CSCF.
func (c *cscf) finds(subscriber int, at string) {
	c.site.t.Helper()
	if got := c.gets(2001, c.locate("tel:+"+numberOf(subscriber))).Text(serverName); got != "sip:"+at {
		c.site.t.Errorf("subscriber %d is at %q, not at %s", subscriber, got, at)
	}
}

// toldToDrop returns the next request of the HSS, which must be the termination of a subscriber.
func (c *cscf) toldToDrop(subscriber, reason int, within time.Duration) dt.Message {
	c.site.t.Helper()
	select {
	case m := <-c.Requests:
		named := m.Text(avp.UserName) == imsiOf(c.topology, subscriber)+"@"+imsDomain && slices.Contains(m.All(publicID), "tel:+"+numberOf(subscriber))
		if m.Header.CommandCode != rtr || !named || m.Number(615, 616) != reason {
			c.site.t.Fatalf("%s is to drop subscriber %d for reason %d, and is sent %v", c.host, subscriber, reason, m)
		}
		return m
	case <-time.After(within):
		c.site.t.Fatalf("%s is not told to drop subscriber %d within %v", c.host, subscriber, within)
		return dt.Message{}
	}
}

var vectorPattern = regexp.MustCompile(`"rand":"(\w+)".*"autn":"(\w+)"`)

func bytesOf(t testing.TB, digits string) [16]byte {
	b, err := hex.DecodeString(digits)
	must(t, err)
	return [16]byte(b)
}

func keysOfSIM(t testing.TB) aka.Keys { return aka.Keys{K: bytesOf(t, simK), OPc: bytesOf(t, simOPc)} }

func challengeIn(m dt.Message) (rand, autn [16]byte) {
	both := []byte(m.Text(authItem, authenticate))
	return [16]byte(both), [16]byte(both[16:])
}

func TestTheHSSAnswersCx(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "2", "--planes", "0", "--replicas", "1").withIMS()
	s.provision(4)
	const node, nobody = "ground-1.0.0", 9
	i, s1, s2, keys := s.cscf("i", node), s.cscf("s1", node), s.cscf("s2", node), keysOfSIM(t)

	for subscriber := range 4 { // at either home
		if names := i.gets(-2001, i.about(uar, subscriber)).All(capabilities, serverName); len(names) != 2 {
			t.Errorf("an I-CSCF may choose from %q", names)
		}
		a := s1.gets(2001, s1.challenge(subscriber))
		rand, autn := challengeIn(a)
		r, q := aka.RespondToIMS(keys, 0, rand, autn)
		if r.Outcome != aka.Accepted || a.Text(authItem, authorization) != string(q.XRES[:]) || a.Text(authItem, 625) != string(q.CK[:]) || a.Text(authItem, 626) != string(q.IK[:]) {
			t.Fatalf("the SIM makes %+v of %v", r, a)
		}
		if name := i.gets(-2002, i.about(uar, subscriber)).Text(serverName); name != "sip:s1" {
			t.Errorf("the response is to go to %q", name)
		}
		i.gets(-5003, i.locate("tel:+"+numberOf(subscriber)))
		if profile := s1.gets(2001, s1.assign(subscriber, registers)).Text(userData); !strings.Contains(profile, "<Identity>tel:+"+numberOf(subscriber)+"<") {
			t.Errorf("the profile is %s", profile)
		}
		i.finds(subscriber, "s1")
	}
	i.gets(2001, i.locate("sip:+"+numberOf(0)+";npdi@"+imsDomain+";user=phone"))

	// A SIM that is ahead of its home, or too far behind.
	for _, sqn := range []uint64{1 << 40, 5} {
		rand, autn := challengeIn(s1.gets(2001, s1.challenge(0)))
		refusal, _ := aka.RespondToIMS(keys, sqn, rand, autn)
		rand, autn = challengeIn(s1.gets(2001, s1.challenge(0, dt.Text(authorization, string(rand[:])+string(refusal.AUTS[:])))))
		if r, _ := aka.RespondToIMS(keys, sqn, rand, autn); refusal.Outcome != aka.SyncFailure || r.Outcome != aka.Accepted {
			t.Errorf("a SIM at %d makes %v of the first challenge, and %v of the next", sqn, refusal.Outcome, r.Outcome)
		}
	}
	s1.gets(4001, s1.challenge(0, dt.Text(authorization, strings.Repeat("x", 30))))
	s1.gets(5004, s1.challenge(0, dt.Text(authorization, "short")))
	s1.gets(-5006, s1.about(mar, 0, dt.Group(authItem, dt.Text(scheme, "SIP Digest"))))
	s1.gets(5005, s1.about(mar, 0))
	s1.gets(5004, s1.assign(0, 99))
	s1.gets(3001, s1.about(305, 0))
	s1.gets(-5001, s1.challenge(nobody))
	s1.gets(5003, s1.about(sar, 0, dt.Text(serverName, "sip:s2"), dt.Number(assignmentType, registers)))
	i.gets(5003, i.challenge(0))
	i.gets(-5002, i.about(uar, 0, dt.Text(publicID, "tel:+"+numberOf(1))))
	i.gets(-5001, i.locate("tel:+"+numberOf(nobody)))
	i.gets(-5001, i.locate("sip:+"+numberOf(0)+"@example.org"))

	// Neither a stranger's failed attempt nor another S-CSCF ends a registration, unless the I-CSCF has turned to that one.
	s1.gets(2001, s1.assign(0, failsAuthentication))
	s2.gets(2001, s2.assign(0, deregisters))
	s2.gets(-5005, s2.assign(0, registers))
	i.finds(0, "s1")
	s2.register(0)
	s1.Answer(s1.toldToDrop(0, 1, time.Minute))
	i.finds(0, "s2")
	s2.gets(2001, s2.assign(0, deregisters))
	i.gets(-5003, i.locate("tel:+"+numberOf(0)))

	s.ok("subscriber", "bar", s.imsi(1))
	s1.Answer(s1.toldToDrop(1, 0, 5*time.Second))
	i.gets(5003, i.about(uar, 1))
	s1.gets(5003, s1.challenge(1))
	s1.gets(5003, s1.assign(1, registers))
	i.gets(-5003, i.locate("tel:+"+numberOf(1)))
	s.ok("subscriber", "unbar", s.imsi(1))
	s1.register(1)

	s.ok("subscriber", "delete", s.imsi(2))
	s1.toldToDrop(2, 0, 5*time.Second) // which it leaves unanswered, as Kamailio may
	s.provision(4)
	s1.register(2)

	// The S-CSCF must not go on ringing it for a number that may go to another.
	s.desk(node).gets(200, "updated", "PUT", "/v1/subscribers/"+s.imsi(3), fmt.Sprintf(`{%s,"msisdn":%q}`, simKeys, numberOf(7)))
	s1.Answer(s1.toldToDrop(3, 2, 5*time.Second))
	s1.register(3)
	i.finds(7, "s1")
}

func TestTheHSSOutlivesItsLeaderAndSharesEachSQNWithNo5GVector(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0").withIMS()
	s.provision(2)
	leader, nodes := s.firstLeader(), []string{"ground-1.0.0", "ground-1.0.1", "ground-1.0.2"}
	others := slices.DeleteFunc(nodes, func(name string) bool { return name == leader })
	doomed, keys, network := s.cscf("s1", leader), keysOfSIM(t), s.topology().ServingNetwork()
	doomed.register(1)
	s.ok("subscriber", "bar", s.imsi(1))
	barredAt := time.Now()
	doomed.toldToDrop(1, 0, 5*time.Second)
	s.signal(leader, syscall.SIGKILL) // with that termination in hand
	successor := s.cscf("s1", others[0])
	successor.Answer(successor.toldToDrop(1, 0, time.Minute))
	t.Logf("the bar reached the S-CSCF again after %v", time.Since(barredAt))
	s.ok("up", "--wait", "40s")
	successor.register(0)

	leader = s.firstLeader()
	survivor := others[0]
	if survivor == leader {
		survivor = others[1]
	}
	scscf, ausf, path := s.cscf("s1", survivor), s.desk(survivor), "/nudm-ueau/v1/imsi-"+s.imsi(0)+"/security-information/generate-auth-data"
	var used sync.Map
	var made [2]atomic.Int64
	note := func(kind int, r aka.Response) {
		if _, twice := used.LoadOrStore(r.SQN, true); twice || r.Outcome != aka.Accepted {
			t.Errorf("a SIM makes %v of a vector of kind %d, whose SQN is %d; used before: %v", r.Outcome, kind, r.SQN, twice)
		}
		made[kind].Add(1)
	}
	var stop atomic.Bool
	var askers sync.WaitGroup
	for range 3 {
		askers.Go(func() {
			for !stop.Load() {
				if a := scscf.challenge(0); a.Result() == 2001 {
					rand, autn := challengeIn(a)
					r, _ := aka.RespondToIMS(keys, 0, rand, autn)
					note(0, r)
					if aka.Respond(keys, 0, rand, autn, network).Outcome != aka.MACFailure {
						t.Error("a UE would take an IMS vector from a 5G network")
					}
				}
			}
		})
		askers.Go(func() {
			for !stop.Load() {
				if v := vectorPattern.FindStringSubmatch(ausf.send("POST", path, fmt.Sprintf(`{"servingNetworkName":%q,"ausfInstanceId":"a"}`, network))); v != nil {
					note(1, aka.Respond(keys, 0, bytesOf(t, v[1]), bytesOf(t, v[2]), network))
				}
			}
		})
	}
	defer askers.Wait()
	defer stop.Store(true)
	awaitMore := func() {
		ims, standard := made[0].Load(), made[1].Load()
		eventually(t, func() error {
			if made[0].Load() < ims+100 || made[1].Load() < standard+100 {
				return fmt.Errorf("there are %d IMS vectors and %d for 5G", made[0].Load(), made[1].Load())
			}
			return nil
		})
	}
	awaitMore()
	s.signal(leader, syscall.SIGKILL)
	awaitMore()
	scscf.finds(0, "s1")
}

func TestRegistrationsOutlastAChangeOfHomesAndAreTerminatedByARestore(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1").withIMS()
	s.provision(3)
	const node = "ground-1.0.0"
	scscf := s.cscf("s1", node)
	for subscriber := range 3 {
		scscf.register(subscriber)
	}
	s.cscf("s1", node).Exchange(make([]byte, 20)) // which ends both its connections
	s.ok("subscriber", "bar", s.imsi(1))
	s.ok("subscriber", "delete", s.imsi(2))
	s.ok("apply", "--wait", "1m", s.wish(func(f *federation.File) {
		f.Cores[0].Shards, f.Cores[0].SubscribersAt = append(f.Cores[0].Shards, s.newShard()), []string{"ground-1.1"}
	}))
	s.cscf("i", node).finds(0, "s1")

	restored := s.restoredFrom(s.backUp())
	scscf = restored.cscf("s1", node)
	scscf.gets(-5003, scscf.locate("tel:+"+numberOf(0))) // its address may go to another
	var dropped []string
	for range 3 {
		select {
		case m := <-scscf.Requests:
			dropped = append(dropped, m.All(publicID)[1])
		case <-time.After(time.Minute):
		}
	}
	if slices.Sort(dropped); !slices.Equal(dropped, []string{"tel:+" + numberOf(0), "tel:+" + numberOf(1), "tel:+" + numberOf(2)}) {
		t.Errorf("the S-CSCF is told to drop %q", dropped)
	}
}

// BenchmarkIMSRegistration has each take UAR, MAR, UAR and SAR, at a follower of one shard of three nodes.
func BenchmarkIMSRegistration(b *testing.B) {
	const subscribers, atOnce = 20000, 500
	s := start(b, "--ground", "1", "--planes", "0").withIMS()
	s.provision(subscribers)
	node := "ground-1.0.1"
	if s.firstLeader() == node {
		node = "ground-1.0.2"
	}
	i, scscf := s.cscf("i", node), s.cscf("s1", node)
	var next atomic.Int64
	var phones sync.WaitGroup
	took := make([]time.Duration, b.N)
	b.ResetTimer()
	for range atOnce {
		phones.Go(func() {
			for n := int(next.Add(1)); n <= b.N; n = int(next.Add(1)) {
				began, who := time.Now(), n%subscribers
				got := [...]int{i.about(uar, who).Result(), scscf.challenge(who).Result(), i.about(uar, who).Result(), scscf.assign(who, registers).Result()}
				if took[n-1] = time.Since(began); [3]int(got[1:]) != [3]int{2001, -2002, 2001} {
					b.Errorf("the answers are %v", got)
				}
			}
		})
	}
	phones.Wait()
	slices.Sort(took)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "registrations/s")
	b.ReportMetric(took[b.N*99/100].Seconds()*1000, "ms-p99")
}

func (s *site) firstLeader() string { return s.topology().NodeName(s.leaders().Shards[0].Leader.Node) }
