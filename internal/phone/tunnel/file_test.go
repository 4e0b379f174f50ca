package tunnel

import (
	"context"
	"log"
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
