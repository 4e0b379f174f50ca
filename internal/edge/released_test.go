package edge_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"os"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
)

// storedEdge is what an edge of some release left when it was killed. The README beside the file says how that was made.
type storedEdge struct {
	At                              mono.Time
	Memories                        [][]byte
	Names                           []byte
	Registered, Connected, Sessions int
}

func TestTheLastReleasesRecordsOpenWhole(t *testing.T) {
	packed, err := os.ReadFile("testdata/records-804c3ea/edge.gob.gz")
	if err != nil {
		t.Fatal(err)
	}
	var stored storedEdge
	plain, err := gzip.NewReader(bytes.NewReader(packed))
	if err == nil {
		err = gob.NewDecoder(plain).Decode(&stored)
	}
	if err != nil {
		t.Fatal(err)
	}
	r := newRig(t, federation.Access{}, nil)
	r.wait(stored.At.Sub(r.Now()))
	r.a.kill()
	r.a.memory, r.a.names = nil, stored.Names
	for _, m := range stored.Memories {
		r.a.memory = append(r.a.memory, records.Memory(new(memory(m))))
	}
	left := r.a.resume()
	r.a.lossy = true // this rig's core has never heard of those UEs
	r.wait(second)
	s := r.a.Status()
	r.require(left == stored.Registered && r.a.Proxy().Unrestored() == 0 && s.Registered == stored.Registered && s.Connected == stored.Connected && s.Sessions == stored.Sessions,
		"of %d UEs, %d connected and %d sessions, it has taken over %d, and has %+v", stored.Registered, stored.Connected, stored.Sessions, left, s)
	r.a.kill()
}
