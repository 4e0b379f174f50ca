package sbi

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

// The subscriber and home network key of the profile A example in TS 33.501 Annex C.4.3.
const (
	exampleIMSI   = "274012001002086"
	exampleOutput = "b2e92f836055a255837debf850b528997ce0201cb82adfe4be1f587d07d8457dcb02352410cddd9e730ef3fa87"
	exampleKey    = "c53c22208b61860b06c62e5406a7b330c2b577aa5558981510d128247d38bd1d"
	exampleSUPI   = "imsi-" + exampleIMSI
	visited       = "5G:mnc093.mcc208.3gppnetwork.org"
)

var (
	simK   = fromHex("465b5ce8b199b49faa5f0a2ee238a6bc")
	simOPc = fromHex("cd63cb71954a9f4e48a5994e37a02baf")
)

func exampleSUCI(routing int) string {
	return fmt.Sprintf("suci-0-274-012-%d-1-1-%s", routing, exampleOutput)
}

func fromHex(s string) []byte {
	b, err := hex.DecodeString(s)
	if err != nil {
		panic(err)
	}
	return b
}

// homes stands in for three ground cores. The second holds the one subscriber.
type homes struct {
	topology *federation.Topology

	mu     sync.Mutex
	sqn    uint64
	barred bool
	down   session.CoreID
}

func newHomes(t testing.TB) *homes {
	f := federation.File{Format: federation.Format, MCC: "274", MNC: "012", HomePublicKey: exampleKey, Lease: federation.MinLease}
	for i := range byte(3) {
		node := federation.Node{Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 7000+uint16(i))}
		f.Cores = append(f.Cores, federation.Core{
			ID: session.CoreID(i + 1), Name: fmt.Sprint("ground-", i+1), Kind: federation.Ground,
			Pool:   federation.Pool{First: netip.AddrFrom4([4]byte{10, i, 0, 1}), Size: 100},
			Shards: []federation.Shard{{Nodes: []federation.Node{node}}},
		})
	}
	topology, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	return &homes{topology: topology}
}

func (h *homes) Topology() *federation.Topology { return h.topology }

func (h *homes) Call(_ context.Context, shard session.ShardID, request any) (any, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if shard.Core() == h.down {
		return nil, admin.ErrUnavailable
	}
	holds := func(imsi session.IMSI) bool { return shard.Core() == 2 && imsi.String() == exampleIMSI }
	if survey, ok := request.(admin.Survey); ok {
		if imsi := survey.Get.IMSIs[0]; holds(imsi) {
			return admin.Surveyed{Held: []admin.SubscriberInfo{{IMSI: imsi}}}, nil
		}
		return admin.Surveyed{}, nil
	}
	if _, ok := request.(admin.Confirm); ok {
		if h.barred {
			return admin.Confirmed{Cause: session.CauseBarred}, nil
		}
		return admin.Confirmed{}, nil
	}
	r, keys := request.(admin.NewVector), aka.Keys{K: [16]byte(simK), OPc: [16]byte(simOPc)}
	switch {
	case !holds(r.IMSI):
		return admin.Vector{Cause: session.CauseUnknownSubscriber}, nil
	case h.barred:
		return admin.Vector{Cause: session.CauseBarred}, nil
	case r.Resync:
		sqn, genuine := aka.Resync(keys, r.RAND, r.AUTS)
		if !genuine {
			return admin.Vector{Cause: session.CauseAuthentication}, nil
		}
		h.sqn = max(h.sqn, sqn)
	}
	h.sqn, _ = aka.NextSQN(h.sqn)
	v := aka.NewVector(keys, h.sqn, [16]byte([]byte(rand.Text())), r.ServingNetwork)
	return admin.Vector{RAND: v.RAND, AUTN: v.AUTN, XRESStar: v.XRESStar, KAUSF: v.KAUSF}, nil
}

func newServer(t testing.TB) (*Server, *homes) {
	h := newHomes(t)
	return New(h, [32]byte(fromHex(exampleKey)), isPartner), h
}

// isPartner is entitled to any name but the homes' own.
func isPartner(_ *http.Request, name string) bool { return !strings.Contains(name, ".mcc274.") }

// serveHTTP2 returns the address of a server that speaks nothing but HTTP/2.
func serveHTTP2(t *testing.T, handler http.Handler) string {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}
