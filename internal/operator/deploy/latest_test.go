package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

func TestABillingMachineWhoseNodeHasLeftKeepsRenewals(t *testing.T) {
	keeps := func(folder string) bool {
		dir, inForce := t.TempDir(), *federationtest.Small()
		if err := errors.Join(os.MkdirAll(filepath.Join(dir, folder), 0o700), inForce.Save(filepath.Join(dir, federation.FileName))); err != nil {
			t.Fatal(err)
		}
		inForce.SetCredential(federation.Credential{Node: inForce.NodeName(session.CoreID(1).Shard(0).Node(0)), Serial: 2})
		if err := KeepRevocations(dir, &inForce); err != nil {
			t.Fatal(err)
		}
		kept, err := Load(dir)
		if err != nil {
			t.Fatal(err)
		}
		return len(kept.Credentials) > 0
	}
	if !keeps("") {
		t.Fatal("a directory that never had a node misses the renewal")
	}
	if !keeps("nodes") {
		t.Error("with an empty nodes/ it misses the renewal")
	}
}
