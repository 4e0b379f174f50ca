package operator

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/api/access"
	"baton/internal/operator/deploy"
)

// Bug 331. The nodes' machine never gets the list with the revocation.
func TestANodeThatACommandStartsEmptyRevivesNoToken(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	secret := strings.TrimSpace(s.ok("token", "create", "former", "--role", "admin"))
	operator := s.copyFiles()
	operator.ok("token", "revoke", "former")
	refuses := func(node string) {
		t.Helper()
		d := s.desk(node)
		d.token = secret
		d.gets(401, "", "GET", "/v1/plans", "")
	}
	s.ok("replace", "ground-1.0.1")
	refuses("ground-1.0.1")

	// A repair has moved this one, which has just been started with an empty disk.
	s.ok("down", "ground-1.0.2")
	must(t, os.RemoveAll(deploy.DataDir(s.dir, "ground-1.0.2")))
	repaired := operator.topology().Clone()
	repaired.Revision++
	n := &repaired.Cores[0].Shards[0].Nodes[2]
	n.MovedFrom = &federation.Node{Address: onPort(freePorts(t)).Address, Site: "lost"}
	for _, dir := range []string{s.dir, operator.dir} {
		must(t, repaired.Save(filepath.Join(dir, federation.FileName)))
	}
	s.ok("up", "--wait", "40s")
	operator.says(0, "1 nodes are ready at other sites", "repair", "lost", "--no-start")
	refuses("ground-1.0.2")
}

// Bug 331. Each machine's node may have the same loopback address for its API.
func TestOneNodeDoesNotAnswerForAnother(t *testing.T) {
	t.Parallel()
	operator := start(t, "--ground", "1", "--planes", "0").copyFiles()
	operator.edit(func(f *federation.File) { f.Cores[0].Shards[0].Nodes[2].API = f.Cores[0].Shards[0].Nodes[0].API })
	operator.says(1, "ground-1.0.2, at 127.0.0.1", "token", "revoke", "monitor")
}

// Bug 403. No command tells the node, and its machine never gets the list with the revocation.
func TestNodesPassARevocationOnToOneThatWasAwayOrIsEmpty(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	secret := strings.TrimSpace(s.ok("token", "create", "former", "--role", "admin"))
	s.ok("down", "ground-1.0.2")
	s.copyFiles().says(1, "ground-1.0.2, at", "token", "revoke", "former")
	d := s.desk("ground-1.0.2")
	d.token = secret
	awaitRefusal := func(mayWorkMeanwhile bool) {
		t.Helper()
		eventually(t, func() error {
			answer := d.send("GET", "/v1/whoami", "")
			if strings.HasPrefix(answer, "200") && !mayWorkMeanwhile {
				t.Fatal("the revoked token works again")
			}
			if !strings.HasPrefix(answer, "401") {
				return errors.New(answer)
			}
			return nil
		})
	}
	for _, sibling := range []string{"ground-1.0.0", "ground-1.0.1"} {
		s.signal(sibling, syscall.SIGSTOP)
	}
	stop := s.supervise("ground-1.0.2")
	s.goesBy("ground-1.0.2", "lease", true)
	alone := d.send("GET", "/v1/partners", "") // it needs no shard to answer that
	for _, sibling := range []string{"ground-1.0.0", "ground-1.0.1"} {
		s.signal(sibling, syscall.SIGCONT)
	}
	if !strings.HasPrefix(alone, "503") {
		t.Errorf("a node that hears no leader answers the revoked token with %s", alone)
	}
	awaitRefusal(true)
	s.allIsWell()
	stop()

	s.ok("down")
	must(t, os.RemoveAll(deploy.DataDir(s.dir, "ground-1.0.2")))
	for range 2 { // a restart does not end its doubt
		stop = s.supervise("ground-1.0.2")
		eventually(t, func() error {
			if answer := d.send("GET", "/healthz", ""); !strings.HasPrefix(answer, "200") {
				return errors.New(answer)
			}
			return nil
		})
		d.gets(503, "has yet to say which tokens", "GET", "/v1/whoami", "")
		stop()
	}
	for _, node := range []string{"ground-1.0.0", "ground-1.0.1", "ground-1.0.2"} {
		s.supervise(node)
	}
	awaitRefusal(false)
}

// Bug 403. The revocation was copied to the machines by hand, so no node has a signature for it.
func TestAnEmptyNodeRefusesEveryTokenUntilItHasTheListInForce(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	stale := s.copyFiles()
	s.ok("down")
	must(t, access.EditTokens(s.dir, func(tokens *access.Tokens) error { return tokens.Revoke("reader") }))
	s.ok("up")
	s.ok("down", "ground-1.0.2")
	stale.supervise("ground-1.0.2")
	d := s.desk("ground-1.0.2")
	s.statusShows("where its shard has 1")
	d.gets(503, "where its shard has 1", "GET", "/v1/whoami", "")
	s.ok("apply", "--no-start")
	d.gets(200, "admin", "GET", "/v1/whoami", "")
}

// Bug 1030. Each operator reaches a node that the other does not, and the second counts more revisions.
func TestTwoOperatorsWhoAreApartLoseNoToken(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "2", "--planes", "0", "--replicas", "1")
	first, second := s.copyFiles(), s.copyFiles()
	s.ok("down", "ground-2")
	secrets := []string{first.ok("token", "create", "noc")}
	s.ok("down")
	s.supervise("ground-2.0.0")
	s.goesBy("ground-2.0.0", "lease", true)
	secrets = append(secrets, second.ok("token", "create", "desk"), second.ok("token", "create", "till"))
	s.supervise("ground-1.0.0")
	takes := func(node, secret, status string) {
		t.Helper()
		d := s.desk(node)
		d.token = strings.TrimSpace(secret)
		eventually(t, func() error {
			if answer := d.send("GET", "/v1/whoami", ""); !strings.HasPrefix(answer, status) {
				return errors.New(answer)
			}
			return nil
		})
	}
	takes("ground-1.0.0", secrets[2], "200")
	takes("ground-1.0.0", secrets[0], "200")
	second.says(0, "and 3 of the tokens", "pull")
	second.ok("apply", "--no-start")
	takes("ground-2.0.0", secrets[0], "200")

	must(t, access.EditTokens(second.dir, func(tokens *access.Tokens) error { // by hand, with no revocation
		tokens.Tokens = slices.DeleteFunc(tokens.Tokens, func(k access.Token) bool { return k.Name == "noc" })
		return nil
	}))
	second.ok("apply", "--no-start")
	first.ok("pull")
	first.ok("apply", "--no-start")
	takes("ground-1.0.0", secrets[0], "401")
}
