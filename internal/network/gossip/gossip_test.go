package gossip_test

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/network/gossip"
	"baton/internal/network/pki"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/signed"
)

// office is an authority and the file that it started with.
type office struct {
	t         *testing.T
	authority *pki.Authority
	first     *federation.Topology
}

func newOffice(t *testing.T) *office {
	authority, err := pki.NewAuthority(rand.Reader)
	must(t, err)
	f := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}, federationtest.Core{Kind: federation.Plane, Shards: 200, Replicas: 3})
	f.AuthorityKey = string(authority.PublicKey())
	first, err := federation.New(f)
	must(t, err)
	return &office{t, authority, first}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (o *office) file(kind signed.Kind, revision uint64, credentials ...federation.Credential) signed.Document {
	f := o.first.Clone()
	f.Revision, f.Credentials = revision, credentials
	if kind == signed.PublicFile {
		f = f.Public()
	}
	text, err := yamlfile.Encode(f)
	must(o.t, err)
	d, err := signed.Sign(o.authority.SignFile, kind, revision, text)
	must(o.t, err)
	return d
}

func (o *office) revoke(credentials ...federation.Credential) signed.Document {
	d, err := signed.Sign(o.authority.SignFile, signed.Revocations, 0, signed.Revoked{Nodes: credentials}.Text())
	must(o.t, err)
	return d
}

func (o *office) credential(node int, serial uint32, revoked bool) federation.Credential {
	return federation.Credential{Node: o.first.NodeName(o.first.Nodes()[node]), Serial: serial, Revoked: revoked}
}

func TestDocumentsInAnyOrderLeadToOneFile(t *testing.T) {
	o := newOffice(t)
	renewed, stolen, renewedMeanwhile := o.credential(3, 1, true), o.credential(4, 1, true), o.credential(5, 1, true)
	documents := []signed.Document{
		o.revoke(renewed), o.revoke(renewed, stolen), o.revoke(renewedMeanwhile),
		o.file(signed.File, 1, renewed), o.file(signed.File, 2, o.credential(3, 2, false), o.credential(5, 1, false)),
	}
	want := []federation.Credential{o.credential(3, 2, false), stolen, renewedMeanwhile}
	shuffle := mathrand.New(mathrand.NewPCG(1, 2))
	for range 20 {
		s, order := gossip.NewState(o.first), shuffle.Perm(len(documents))
		for _, i := range order {
			next, err := s.With(documents[i], o.authority.PublicKey().VerifyFile)
			must(t, err)
			s = next
		}
		if s.Topology.Revision != 2 || !slices.Equal(s.Topology.Credentials, want) || len(s.Documents) != 3 {
			t.Fatalf("in the order %v it has revision %d, %d documents and %v", order, s.Topology.Revision, len(s.Documents), s.Topology.Credentials)
		}
	}
}

func TestNoHeaderChangesWhatWasSigned(t *testing.T) {
	o := newOffice(t)
	relabel := func(d signed.Document, kind signed.Kind, revision uint64) signed.Document {
		d.Kind, d.Revision = kind, revision
		return d
	}
	for what, d := range map[string]signed.Document{
		"another authority's file":     newOffice(t).file(signed.File, 1),
		"a file under a later number":  relabel(o.file(signed.File, 1), signed.File, 9),
		"the public part as the whole": relabel(o.file(signed.PublicFile, 1), signed.File, 1),
		"the whole as the public part": relabel(o.file(signed.File, 1), signed.PublicFile, 1),
		"a file as tokens":             relabel(o.file(signed.File, 1), signed.Tokens, 1),
		"a file of no known kind":      relabel(o.file(signed.File, 1), 99, 1),
		"nothing":                      relabel(signed.Document{}, signed.File, 1),
	} {
		if s, err := gossip.NewState(o.first).With(d, o.authority.PublicKey().VerifyFile); err == nil || len(s.Documents) > 0 {
			t.Errorf("it takes %s", what)
		}
	}
}

// wireless keeps the datagrams that are sent to it.
type wireless [][]byte

func (w *wireless) Send(_ netip.AddrPort, datagram []byte) { *w = append(*w, slices.Clone(datagram)) }

func TestAPhoneGetsThePublicFileOverABadRadioAndIsSentNoMoreThanItSends(t *testing.T) {
	o := newOffice(t)
	public := o.file(signed.PublicFile, 1<<40)
	served := wire.Append(nil, &public)
	if len(served) <= radio.FilePartBytes {
		t.Fatal("the file has one part only")
	}
	var up, down wireless
	var got []signed.Document
	phone, node := gossip.NewDownload(&up, func(d signed.Document) { got = append(got, d) }), radio.NewWriter(&down, 1)
	loss := mathrand.New(mathrand.NewPCG(1, 2))
	for now := mono.Time(1); len(got) == 0; now = now.Add(50 * time.Millisecond) {
		if now > mono.Time(time.Minute) {
			t.Fatal("it has no file")
		}
		up = nil
		phone.Flush(now, o.first, o.first.GroundShards[0])
		for _, request := range up {
			var r radio.Reader
			if !r.Reset(request) || !r.Next() {
				t.Fatal("a request is malformed")
			}
			down = nil
			node.Clear(radio.Path{Node: r.Node}, r.CellRequest().(*radio.AskFile).Answer(public.Revision, served))
			node.Flush()
			if len(down[0]) > len(request) {
				t.Fatalf("%d bytes draw %d", len(request), len(down[0]))
			}
			if loss.IntN(2) == 0 {
				phone.Receive(now, down[0])
			}
		}
	}
	if file, err := gossip.OpenPublic(got[0], o.first); err != nil || file.Revision != public.Revision {
		t.Errorf("the file does not open: %v", err)
	}
	if _, err := gossip.OpenPublic(got[0], newOffice(t).first); err == nil {
		t.Error("a phone of another federation takes it")
	}
}
