package tunnel

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const twoMachines = `
mcc: "001"
mnc: "01"
lease: 1m
cores:
  - id: 1
    name: ground-1
    kind: ground
    pool: {first: 100.64.0.1, size: 1000}
    shards:
      - nodes:
          - {address: "198.51.100.1:17000", api: "198.51.100.1:17000"}
          - {address: "198.51.100.1:17001", api: "198.51.100.1:17001"}
          - {address: "198.51.100.2:17002", api: "198.51.100.2:17002"}
`

// Bug 405.
func TestAMovedNodeErasesItsOldMachineOnlyOnceItsSuccessorIsReady(t *testing.T) {
	n := newNetwork(t)
	old := n.internet
	n.core.run("ip", "link", "add", "lan", "up", "type", "veth", "peer", "name", "lan", "netns", old.name)
	n.core.run("ip", "address", "add", "198.51.100.1/24", "dev", "lan")
	old.run("sh", "-c", "ip address add 198.51.100.2/24 dev lan && ip link set lan up")
	n.write("layout.yaml", twoMachines)
	n.core.run("rm", "-r", "federation")
	n.operate("init", "--from", "layout.yaml")
	n.core.run("sh", "-c", "mkdir -p old/nodes && cd federation && cp federation.yaml tokens.yaml api-ca.pem ../old && cp -r nodes/ground-1.0.2 ../old/nodes")
	leaving := old.start(n.baton, "node", "--dir", "old", "--name", "ground-1.0.2", "--first-start")
	t.Cleanup(func() { n.operate("down") })
	n.operate("up", "--first-start")
	n.operate("subscriber", "import", "sims.csv")
	left := func() (paths []string) {
		for _, path := range []string{"old/data/ground-1.0.2/log/*.log", "old/nodes/*"} {
			found, _ := filepath.Glob(filepath.Join(n.dir, path)) // the patterns are sound
			paths = append(paths, found...)
		}
		return paths
	}

	text, err := os.ReadFile(filepath.Join(n.dir, "federation", "federation.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	n.write("next.yaml", strings.ReplaceAll(string(text), "198.51.100.2", "198.51.100.1"))
	applying := n.core.start(n.baton, "apply", "--no-start", "next.yaml")
	leaving.says("it has moved", 1)
	applying.says("Waiting: ground-1.0.2", 1)
	if !leaving.running() || len(left()) < 2 {
		t.Fatalf("with no successor it has only %v: %v", left(), leaving)
	}
	n.operate("up")
	applying.wait()
	leaving.finish()
	if len(left()) > 0 {
		t.Errorf("it has left %v: %v", left(), leaving)
	}
	n.operate("status")
}
