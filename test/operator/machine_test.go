package operator

import (
	"maps"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// under runs a command that must succeed, through another program.
func (s *site) under(program []string, args ...string) {
	s.t.Helper()
	cmd := exec.Command(program[0], slices.Concat(program[1:], []string{binary}, args)...)
	cmd.Env = s.command().Env
	if out, err := cmd.CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %v\n%s", cmd.Args, err, out)
	}
}

func TestANodeRunsInOneGibibyte(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.ok("init", "--ground", "1", "--planes", "0", "--replicas", "1", "--port", strconv.Itoa(freePorts(t)))
	t.Cleanup(func() { s.ok("down") })
	s.under([]string{"sh", "-c", `ulimit -d 1048576 && exec "$@"`, "sh"}, "up")
	s.provision(20_000)
	s.street(1).attach("ground-1")
}

var (
	// A call names a new entry of a directory: the last path among its arguments.
	namesEntry = regexp.MustCompile(`^\d+ +(?:mkdirat|renameat2?|openat)\(.*"([^"]+)"`)
	syncs      = regexp.MustCompile(`^\d+ +f(?:data)?sync\(\d+<([^>]+)>`)
)

// leavesNothingUnsynced runs a command, and fails if it ends before a sync of each directory in which it made a name.
func (s *site) leavesNothingUnsynced(args ...string) {
	s.t.Helper()
	trace := filepath.Join(s.t.TempDir(), "trace")
	s.under([]string{"strace", "-f", "-y", "-z", "-s", "4096", "-e", "trace=mkdirat,renameat,renameat2,openat,fsync,fdatasync", "-o", trace}, args...)
	unsynced, made := map[string]string{}, 0
	for line := range strings.Lines(read(s.t, trace)) {
		if synced := syncs.FindStringSubmatch(line); synced != nil {
			delete(unsynced, synced[1])
		}
		entry := namesEntry.FindStringSubmatch(line)
		opensOnly := strings.Contains(line, "openat(") && !strings.Contains(line, "O_CREAT")
		if entry != nil && !opensOnly && !strings.HasSuffix(entry[1], ".lock") {
			unsynced[filepath.Dir(entry[1])] = entry[1]
			made++
		}
	}
	if made == 0 || len(unsynced) > 0 {
		s.t.Errorf("baton %s made %d names, and a loss of power could take %v", strings.Join(args, " "), made, slices.Sorted(maps.Values(unsynced)))
	}
}

func TestDoneMeansDurable(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("strace is not installed")
	}
	s, out := newSite(t), t.TempDir()
	s.leavesNothingUnsynced("init", "--ground", "1", "--planes", "0", "--replicas", "1", "--port", strconv.Itoa(freePorts(t)))
	s.up()
	s.provision(1)
	phones := s.street(1)
	phones.attach("ground-1")
	phones.submit(1)
	s.awaitUnexported(1)
	s.leavesNothingUnsynced("token", "create", "desk")
	s.leavesNothingUnsynced("token", "revoke", "desk")
	s.leavesNothingUnsynced("backup", filepath.Join(out, "backups", "monday"))
	s.leavesNothingUnsynced("billing", "export", filepath.Join(out, "bills", "new"))
	s.leavesNothingUnsynced("subscriber", "export", filepath.Join(out, "sims.csv"))
	s.leavesNothingUnsynced("add-plane")
}

func TestThePackagesHoldAProgramThatRuns(t *testing.T) {
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		t.Skip("dpkg-deb is not installed")
	}
	dir := t.TempDir()
	out, err := exec.Command("sh", "-ec", `../../deploy/package "$1"; cd "$1"
		dpkg-deb --extract baton_*.deb root; tar -xzf baton-*.tar.gz --strip-components 1
		cmp baton root/usr/bin/baton; ./baton version; ls root/usr/lib/systemd/system`, "sh", dir).CombinedOutput()
	if err != nil || !regexp.MustCompile(`(?s)baton \S+ go1.*baton-gateway@.service`).Match(out) {
		t.Errorf("%v: %s", err, out)
	}
}
