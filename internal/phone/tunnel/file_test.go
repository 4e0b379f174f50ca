package tunnel

import (
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

// lines passes on what is logged.
type lines chan string

func (l lines) Write(b []byte) (int, error) {
	l <- string(b)
	return len(b), nil
}

// Bug 802.
func TestAPhoneFollowsNoEditByHand(t *testing.T) {
	file := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3})
	whole, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), federation.FileName)
	inForce, err := StartingTopology(whole, path)
	if err != nil {
		t.Fatal(err)
	}
	file = whole.Clone()
	nodes := file.Cores[0].Shards[0].Nodes
	nodes[0].Address, nodes[1].Address = nodes[1].Address, nodes[0].Address
	edited, err := federation.New(file)
	if err == nil {
		err = edited.Save(path)
	}
	if err != nil {
		t.Fatal(err)
	}

	said := make(lines, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	follower := &fileFollower{Phone: Phone{File: path, Topology: inForce, Log: log.New(said, "", 0)}}
	go follower.run(ctx)
	select {
	case line := <-said:
		if !strings.Contains(line, federation.ErrEdited.Error()) {
			t.Errorf("the phone says %q", line)
		}
	case <-ctx.Done():
		t.Error("the phone does not refuse the edit")
	}
}

// Bug 1448.
func TestAPhoneStartsWithTheFileOfARestoreThatItHasHeardOf(t *testing.T) {
	file := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3})
	given, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	path, heard := filepath.Join(t.TempDir(), federation.FileName), given.Public()
	heard.Generation++
	heard.Revision++
	if err := heard.Save(heardPath(path)); err != nil {
		t.Fatal(err)
	}
	if got, err := StartingTopology(given, path); err != nil || got.Generation != heard.Generation {
		t.Errorf("it starts with the forerunner's file: %v", err)
	}
}

// forerunnerAndSuccessor returns the public parts of a federation and of one that restores it.
func forerunnerAndSuccessor(t *testing.T) (old, next *federation.Topology) {
	whole, err := federation.New(federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}))
	if err != nil {
		t.Fatal(err)
	}
	file := whole.Public()
	file.Generation++
	file.Revision++
	old, errOld := federation.New(whole.Public())
	next, errNext := federation.New(file)
	if errOld != nil || errNext != nil {
		t.Fatal(errOld, errNext)
	}
	return old, next
}

// Bug 1561.
func TestAFreshBundleTakesAPhoneBackFromARestore(t *testing.T) {
	old, next := forerunnerAndSuccessor(t)
	path, earlier := filepath.Join(t.TempDir(), federation.FileName), time.Now().Add(-time.Hour)
	if err := errors.Join(next.Save(heardPath(path)), os.Chtimes(heardPath(path), earlier, earlier), old.Save(path)); err != nil {
		t.Fatal(err)
	}
	for givenAt, want := range map[time.Time]*federation.Topology{earlier.Add(-time.Minute): next, earlier.Add(time.Minute): old} {
		if err := os.Chtimes(path, givenAt, givenAt); err != nil {
			t.Fatal(err)
		}
		if got, err := StartingTopology(old, path); err != nil || got.Generation != want.Generation {
			t.Errorf("it does not start with generation %d: %v", want.Generation, err)
		}
	}
}
