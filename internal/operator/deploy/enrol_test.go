package deploy

import (
	"cmp"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/pki"
)

func edited(t *testing.T, from *federation.Topology, change func(*federation.File)) *federation.Topology {
	t.Helper()
	f := from.Clone()
	change(&f)
	to, err := federation.New(f)
	must(t, err)
	return to
}

func withSerial(t *testing.T, from *federation.Topology, id session.NodeID, serial uint32) *federation.Topology {
	return edited(t, from, func(f *federation.File) {
		f.SetCredential(federation.Credential{Node: from.NodeName(id), Serial: serial, API: true})
	})
}

func refuses(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want %q", err, text)
	}
}

func TestAMissingDirectoryIsNotANewNode(t *testing.T) {
	dir, was := create(t, spread())
	id := was.Nodes()[0]
	must(t, os.RemoveAll(NodeDir(dir, "")))
	grown, err := WithPlane(was, "", nil)
	must(t, err)
	_, err = Enrol(dir, Change{From: was, To: grown})
	must(t, err)
	for _, id := range grown.Nodes() {
		if got, want := Enrolled(dir, grown.NodeName(id)), was.Node(id) == nil || was.Is(id.Core(), federation.Gateway); got != want {
			t.Errorf("%s has credentials: %v", grown.NodeName(id), got)
		}
	}

	moved := edited(t, was, func(f *federation.File) {
		f.Cores[0].Shards[0].Nodes[0] = federation.Node{Address: netip.MustParseAddrPort("192.0.2.9:1"), API: "192.0.2.9:1"}
	})
	for _, to := range []*federation.Topology{moved, withSerial(t, was, id, 1)} {
		_, err = Enrol(dir, Change{From: was, To: to})
		if refuses(t, err, "--empty-disk ground-1.0.0"); Enrolled(dir, "ground-1.0.0") {
			t.Fatal("it has been given keys that do not open its disk")
		}
	}
	done, err := Enrol(dir, Change{From: was, To: moved, Emptied: []session.NodeID{id}})
	if err != nil || !slices.Equal(done.Written, []session.NodeID{id}) {
		t.Errorf("for an empty disk: %+v, %v", done, err)
	}
}

func TestAnOldCopyOfCredentialsIsNotRenewed(t *testing.T) {
	dir, first := create(t, spread())
	id := first.Nodes()[0]
	inForce := withSerial(t, first, id, 1) // renewed from another directory, with a storage key that this one lacks
	done, err := Enrol(dir, Change{From: inForce, To: inForce})
	if err != nil || len(done.Written) > 0 || !slices.Equal(done.NotHere, []session.NodeID{id}) {
		t.Errorf("got %+v, %v", done, err)
	}
	_, err = Enrol(dir, Change{From: inForce, To: withSerial(t, first, id, 2)})
	refuses(t, err, "is out of date")
}

func TestARenewalEndsWhatAKilledOneIssued(t *testing.T) {
	dir, inForce := create(t, spread())
	id := inForce.Nodes()[0]
	authority, err := Authority(dir)
	must(t, err)
	var keys [][32]byte
	var next *federation.Topology
	var serials []uint32
	for range 2 { // neither is published
		held, err := Credentials(dir, "ground-1.0.0")
		must(t, err)
		madeElsewhere, err := authority.StorageKey(id, held.Serial, pki.KeysLost)
		must(t, err)
		keys, serials = append(keys, held.StorageKey, madeElsewhere), append(serials, held.Serial)
		serial, err := NextSerial(dir, inForce, id)
		must(t, err)
		next = withSerial(t, inForce, id, serial)
		_, err = Enrol(dir, Change{From: inForce, To: next})
		must(t, err)
	}
	held, err := Credentials(dir, "ground-1.0.0")
	must(t, err)
	if next.Admits(id, serials[1]) || !next.Admits(id, held.Serial) || !slices.Equal(held.FormerStorageKeys, keys) {
		t.Errorf("serial %d follows %v, with %d former keys", held.Serial, serials, len(held.FormerStorageKeys))
	}
}

func TestARepairLicensesNoLaterKeys(t *testing.T) {
	dir, home := create(t, spread())
	id := home.Nodes()[0]
	standIn := func(port uint16) *federation.Topology {
		return edited(t, home, func(f *federation.File) {
			f.Cores[0].Shards[0].Nodes[0] = federation.Node{Address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.9"), port), API: "192.0.2.9:1", MovedFrom: home.Node(id)}
		})
	}
	must(t, os.RemoveAll(NodeDir(dir, "")))
	_, err := Enrol(dir, Change{From: home, To: standIn(1), Emptied: []session.NodeID{id}})
	must(t, err)
	refuses(t, Change{From: standIn(1), To: home}.Check(dir), "do not open the disk that it left behind")
	must(t, Change{From: standIn(1), To: home, Emptied: []session.NodeID{id}}.Check(dir))

	must(t, os.RemoveAll(NodeDir(dir, "")))
	if _, err = Enrol(dir, Change{From: standIn(1), To: standIn(2)}); err != nil || Enrolled(dir, "ground-1.0.0") {
		t.Errorf("a new port has brought new keys, or %v", err)
	}
}

// Bug 297.
func TestNewKeysRefuseOnlyTheReturnToADiskThatTheyDoNotOpen(t *testing.T) {
	for _, lost := range []string{"at home", "with the site"} {
		dir, home := create(t, spread())
		id := home.Nodes()[:1]
		away := edited(t, home, func(f *federation.File) {
			f.Cores[0].Shards[0].Nodes[0] = federation.Node{Address: netip.MustParseAddrPort("192.0.2.9:1"), API: "192.0.2.9:1", MovedFrom: home.Node(id[0])}
		})
		must(t, os.RemoveAll(NodeDir(dir, "")))
		steps := []Change{{From: home, To: home, Emptied: id}}
		if lost == "with the site" {
			steps = []Change{{From: home, To: away, Emptied: id}, {From: away, To: home, Emptied: id}}
		}
		for i, step := range append(steps, Change{From: home, To: away, Emptied: id}, Change{From: away, To: home}) {
			if _, err := Enrol(dir, step); err != nil {
				t.Errorf("keys lost %s, step %d: %v", lost, i, err)
			}
		}
	}
}

func TestRenewedCredentialsStayReadableByTheNodesUser(t *testing.T) {
	dir, was := create(t, spread())
	nodeDir, owner := NodeDir(dir, "ground-1.0.0"), cmp.Or(os.Geteuid(), 7) // root gives them to another
	paths := []string{nodeDir, filepath.Join(nodeDir, "node.key"), filepath.Join(nodeDir, "ca.crt")}
	for _, path := range paths {
		must(t, errors.Join(os.Chmod(path, 0o750), os.Chown(path, owner, -1)))
	}
	done, err := Enrol(dir, Change{From: was, To: withSerial(t, was, was.Nodes()[0], 1)})
	if err != nil || len(done.Written) != 1 {
		t.Fatalf("got %+v, %v", done, err)
	}
	for _, path := range paths {
		var st syscall.Stat_t
		if must(t, syscall.Stat(path, &st)); int(st.Uid) != owner || st.Mode&0o777 != 0o750 {
			t.Errorf("%s belongs to %d, with mode %o", path, st.Uid, st.Mode&0o777)
		}
	}
}

// Bug 384. Two directories have credentials of one serial. The node runs with the second's, and the first renews them.
func TestARenewalOpensWhatAnotherDirectorysCredentialsSealed(t *testing.T) {
	for name, c := range map[string]struct {
		killed, lost bool // the first was killed in a renewal; the second has no nodes/
		serial       uint32
	}{
		"it redid a killed renewal":       {true, false, 1},
		"it redid that for an empty disk": {true, true, 1},
		"it made new keys, as in repair":  {false, true, 0},
	} {
		first, was := create(t, spread())
		second, id := t.TempDir(), was.Nodes()[0]
		must(t, os.CopyFS(second, os.DirFS(first)))
		enrol := func(dir string, step Change) *pki.Credentials {
			_, err := Enrol(dir, step)
			must(t, err)
			held, err := Credentials(dir, "ground-1.0.0")
			must(t, err)
			return held
		}
		original := enrol(first, Change{From: was, To: was})
		step := Change{From: was, To: withSerial(t, was, id, c.serial)}
		if c.killed {
			enrol(first, step)
		}
		if c.lost {
			must(t, os.RemoveAll(NodeDir(second, "")))
			step.Emptied = []session.NodeID{id}
		}
		running := enrol(second, step)
		serial, err := NextSerial(first, step.To, id)
		must(t, err)
		renewed := enrol(first, Change{From: step.To, To: withSerial(t, step.To, id, serial)})
		if !slices.Contains(renewed.FormerStorageKeys, running.StorageKey) {
			t.Errorf("%s: the renewed credentials do not open the node's disk", name)
		}
		if running.StorageKey == original.StorageKey || slices.Contains(renewed.FormerStorageKeys, renewed.StorageKey) {
			t.Errorf("%s: a storage key was issued again", name)
		}
	}
}

// Bug 412. A renewal takes two renames, since not every file system can swap two names.
func TestARenewalThatIsCutShortBetweenItsRenamesLosesNoKey(t *testing.T) {
	dir, was := create(t, spread())
	const name = "ground-1.0.0"
	original, err := Credentials(dir, name)
	must(t, err)
	must(t, os.Rename(NodeDir(dir, name), NodeDir(dir, name)+".former"))
	if held, err := Credentials(dir, name); err != nil || held.StorageKey != original.StorageKey {
		t.Fatalf("the node could not start: %v", err)
	}
	_, err = Enrol(dir, Change{From: was, To: withSerial(t, was, was.Nodes()[0], 1)})
	must(t, err)
	renewed, err := Credentials(dir, name)
	if must(t, err); renewed.Serial != 1 || !slices.Contains(renewed.FormerStorageKeys, original.StorageKey) || exists(NodeDir(dir, name)+".former") {
		t.Error("the next renewal does not open the node's disk, or leaves the old keys behind")
	}
}

// Bugs 1451 and 1453. A change is enrolled before its commit, which may be refused.
func TestARefusedChangeLeavesNoWrongCredentials(t *testing.T) {
	dir, was := create(t, spread())
	add := func(from *federation.Topology, name string) (*federation.Topology, *pki.Credentials) {
		to, err := WithPlane(from, name, nil)
		must(t, err)
		_, err = Enrol(dir, Change{From: from, To: to})
		must(t, err)
		credentials, err := Credentials(dir, name+".0.0")
		must(t, err)
		return to, credentials
	}
	_, refused := add(was, "late")
	must(t, os.RemoveAll(NodeDir(dir, "late.0.0")))
	if _, anothers := add(was, "late"); anothers.StorageKey != refused.StorageKey {
		t.Error("two directories gave one node different keys to its disk")
	}
	grown, _ := add(was, "early")
	if to, credentials := add(grown, "late"); to.NodeName(credentials.Node) != "late.0.0" {
		t.Errorf("it has the credentials of %s", to.NodeName(credentials.Node))
	}
}
