package main

import (
	"path/filepath"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
)

// Bug 978.
func TestAClientThatRunsForLongFollowsItsDirectory(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, layout := t.TempDir(), deploy.DefaultLayout()
	file, err := layout.File()
	check(err)
	first, err := deploy.Create(dir, file)
	check(err)
	c, err := client.Open(dir)
	check(err)
	next := first.Clone()
	next.Revision++
	check(next.Save(filepath.Join(dir, federation.FileName)))
	go followDirectory(t.Context(), c, dir)
	for giveUp := time.Now().Add(time.Minute); c.Topology().Revision != next.Revision; time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("it goes by the file that it began with")
		}
	}
}
