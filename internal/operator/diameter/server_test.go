package diameter

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"log/slog"
	"net"
	"net/netip"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"
	"pgregory.net/rapid"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	dt "baton/internal/operator/diameter/diametertest"
)

const (
	realm            = "ims.mnc001.mcc001.3gppnetwork.org"
	echo, neverEnded = 300, 301
)

var clearAt, securedAt, unlisted = netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")

type rig struct {
	t           *testing.T
	at          netip.AddrPort
	topology    atomic.Pointer[federation.Topology]
	certificate tls.Certificate // of the peer "secured"
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newCertificate(t *testing.T) tls.Certificate {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	coded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	must(t, err)
	return tls.Certificate{Certificate: [][]byte{coded}, PrivateKey: private}
}

func newRig(t *testing.T) *rig {
	free, err := net.Listen("tcp4", "127.0.0.1:0")
	must(t, err)
	must(t, free.Close())
	r := &rig{t: t, at: free.Addr().(*net.TCPAddr).AddrPort(), certificate: newCertificate(t)}
	fingerprint, own := sha256.Sum256(r.certificate.Certificate[0]), newCertificate(t)
	r.list(
		federation.DiameterPeer{Host: "one", Role: federation.ICSCF, Address: clearAt},
		federation.DiameterPeer{Host: "other", Role: federation.ICSCF, Address: clearAt},
		federation.DiameterPeer{Host: "proxy", Role: federation.PCSCF, Address: clearAt},
		federation.DiameterPeer{Host: "secured", Role: federation.ICSCF, Address: securedAt, Certificate: hex.EncodeToString(fingerprint[:])})
	listening := make(chan error, 1)
	s := NewServer(Config{
		Self: r.topology.Load().Homes[0].Node(0), Topology: r.topology.Load, Log: slog.New(slog.DiscardHandler),
		Certificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &own, nil },
		Warn: func(err error) {
			select {
			case listening <- err:
			default:
			}
		},
		Applications: []Application{{ID: dt.Cx, Roles: []federation.CSCFRole{federation.ICSCF}, Answer: func(ctx context.Context, _ *Peer, m *Message) (AVPs, *Failure) {
			if m.Command == neverEnded {
				<-ctx.Done()
			}
			return append(m.All(avp.UserName), Success.AVP()), nil
		}}},
	})
	go s.Run(t.Context())
	must(t, <-listening)
	return r
}

func (r *rig) list(peers ...federation.DiameterPeer) {
	base := federationtest.Small()
	f := base.Clone()
	f.Access.IMS = federation.IMS{
		PCSCF:    []netip.Addr{netip.MustParseAddr("192.0.2.60")},
		Diameter: federation.Diameter{Listen: []federation.DiameterListener{{Node: base.NodeName(base.Homes[0].Node(0)), At: r.at}}, Peers: peers},
	}
	t, err := federation.New(f)
	must(r.t, err)
	r.topology.Store(t)
}

func (r *rig) dial(from netip.Addr) net.Conn {
	conn, err := net.DialTCP("tcp4", &net.TCPAddr{IP: from.AsSlice()}, net.TCPAddrFromAddrPort(r.at))
	must(r.t, err)
	r.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (r *rig) peer(host string) *dt.Peer {
	p, answer := dt.Greet(r.dial(clearAt), host, realm, dt.Cx)
	if answer.Result() != 2001 {
		r.t.Fatalf("%s is answered %v", host, answer)
	}
	return p
}

func (r *rig) serves(p *dt.Peer, when string) {
	r.t.Helper()
	if a := p.Ask(dt.Cx, echo, "s;1", dt.Text(avp.UserName, "me")); a.Result() != 2001 || a.Text(avp.UserName) != "me" || a.AVP[0].Code != avp.SessionID {
		r.t.Errorf("%s, a good request is answered %v", when, a)
	}
}

func (r *rig) drops(p *dt.Peer) {
	r.t.Helper()
	select {
	case <-p.Ended:
	case <-time.After(20 * time.Second):
		r.t.Error("the connection stays open")
	}
}

func TestOnlyAListedPeerIsServed(t *testing.T) {
	r := newRig(t)
	secure := func(c tls.Certificate) net.Conn {
		return tls.Client(r.dial(securedAt), &tls.Config{Certificates: []tls.Certificate{c}, InsecureSkipVerify: true})
	}
	served, answer := dt.Greet(secure(r.certificate), "secured", realm, dt.Cx)
	if answer.Result() != 2001 {
		t.Fatal(answer)
	}
	for name, c := range map[string]struct {
		conn net.Conn
		host string
		want int
	}{
		"an unknown host":     {r.dial(clearAt), "nobody", 3010},
		"another address":     {r.dial(unlisted), "one", 3010},
		"another's name":      {r.dial(clearAt), "secured", 3010},
		"another certificate": {secure(newCertificate(t)), "secured", 3010},
		"no TLS":              {r.dial(securedAt), "secured", 0},
		"another role":        {r.dial(clearAt), "proxy", 5010},
	} {
		p, answer := dt.Greet(c.conn, c.host, realm, dt.Cx)
		if answer.Result() != c.want {
			t.Errorf("%s is answered %v", name, answer)
		}
		r.drops(p)
		r.serves(served, "after "+name)
	}
	kept := r.peer("one")
	r.list(federation.DiameterPeer{Host: "one", Role: federation.ICSCF, Address: clearAt})
	r.drops(served)
	r.serves(kept, "after another has left the file")
}

func TestABadMessageGetsTheStandardsErrorAndHarmsNobody(t *testing.T) {
	r := newRig(t)
	bystander := r.peer("other")
	const firstAVP = headerBytes
	for name, c := range map[string]struct {
		with   *dt.AVP
		spoil  func(b []byte)
		want   int
		closes bool
	}{
		"version 2":            {spoil: func(b []byte) { b[0] = 2 }, want: 5011, closes: true},
		"too short a length":   {spoil: func(b []byte) { b[2], b[3] = 0, 8 }, want: 5015, closes: true},
		"oversized":            {with: dt.Text(avp.UserName, strings.Repeat("x", 1<<20)), want: 5015},
		"an AVP past the end":  {spoil: func(b []byte) { b[firstAVP+5] = 1 }, want: 5014},
		"an AVP of no length":  {spoil: func(b []byte) { b[firstAVP+7] = 0 }, want: 5014},
		"the E bit":            {spoil: func(b []byte) { b[4] |= errorFlag }, want: 3008},
		"another application":  {spoil: func(b []byte) { b[11]++ }, want: 3007},
		"no such base command": {spoil: func(b []byte) { clear(b[8:12]) }, want: 3001},
		"no Session-Id":        {spoil: func(b []byte) { b[firstAVP+2] = 0 }, want: 5005},
		"another realm":        {spoil: func(b []byte) { b[bytes.Index(b, []byte(realm))] = 'x' }, want: 3003},
		"another vendor's AVP": {with: dt.Text(999, ""), spoil: func(b []byte) { b[bytes.Index(b, []byte{0, 0, 0x28, 0xaf})] = 1 }, want: 5001},
	} {
		p := r.peer("one")
		if c.with == nil {
			c.with = dt.Text(avp.UserName, "me")
		}
		request := p.Request(dt.Cx, echo, "s;1", c.with)
		if c.spoil != nil {
			c.spoil(request)
		}
		if a := p.Exchange(request); a.Result() != c.want || (a.Header.CommandFlags&errorFlag != 0) != (c.want < 4000) {
			t.Errorf("%s is answered %v", name, a)
		}
		if c.closes {
			r.drops(p)
		} else {
			r.serves(p, "after "+name)
		}
		r.serves(bystander, "after another's "+name)
	}
}

func TestAPeerThatAsksTooMuchOrSaysNothingHoldsUpNoOther(t *testing.T) {
	r := newRig(t)
	conn := r.dial(clearAt)
	greedy, _ := dt.Greet(conn, "one", realm, dt.Cx)
	for range maxUnanswered {
		_, err := conn.Write(greedy.Request(dt.Cx, neverEnded, "s;1"))
		must(t, err)
	}
	if a := greedy.Ask(dt.Cx, echo, "s;1"); a.Result() != 3004 {
		t.Errorf("one request too many is answered %v", a)
	}
	for range 2 * maxGreeting {
		r.dial(unlisted)
	}
	r.serves(r.peer("other"), "meanwhile")
}

func TestWhateverIsReadCanBeWrittenAndReadAgain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := (&Message{AVPs: AVPs{Bytes(avp.SessionID, "s;1"), Group(TGPP+612, Number(TGPP+613, 1)), Bytes(avp.UserName, "").optional()}}).encode()
		for range rapid.IntRange(0, 3).Draw(t, "flips") {
			sent[rapid.IntRange(0, len(sent)-1).Draw(t, "at")] = rapid.Byte().Draw(t, "to")
		}
		m, f, err := read(bytes.NewReader(sent))
		if f != nil || err != nil {
			return
		}
		if again, f, err := read(bytes.NewReader(m.encode())); f != nil || err != nil || !reflect.DeepEqual(m, again) {
			t.Fatalf("%+v became %+v: %v, %v", m, again, f, err)
		}
	})
}
