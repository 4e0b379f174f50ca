package reshape

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/base/yamlfile"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

// Bugs 1131 and 1132. The ground is silent, so the lists come from this machine's disks.
func TestPullTakesNoDamagedTokensAndEndsATieWithAPlane(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ground, plane := httptest.NewServer(http.NotFoundHandler()), httptest.NewUnstartedServer(nil)
	defer ground.Close()
	defer plane.Close()
	layout, dir := deploy.DefaultLayout(), t.TempDir()
	layout.Grounds, layout.Planes, layout.Replicas = 1, 1, 1
	f, err := layout.File()
	must(err)
	f.Cores[0].Shards[0].Nodes[0].API, f.Cores[1].Shards[0].Nodes[0].API = ground.Listener.Addr().String(), plane.Listener.Addr().String()
	_, err = deploy.Create(dir, f)
	must(err)
	own, err := access.LoadTokens(dir)
	must(err)
	plane.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		must(json.NewEncoder(w).Encode(admin.NodeStatus{Tokens: admin.TokensEdition{Revision: own.Revision, Digest: "another"}}))
	})
	plane.Start()

	text, err := yamlfile.Encode(own)
	must(err)
	whole := yamlfile.WithChecksum(text)
	for node, text := range map[string][]byte{"ground-1.0.0": bytes.Replace(whole, []byte("name: "), []byte("name: x"), 1), "plane-1.0.0": whole} {
		must(os.MkdirAll(deploy.DataDir(dir, node), 0o700))
		must(os.WriteFile(filepath.Join(deploy.DataDir(dir, node), access.TokensFile), text, 0o600))
	}
	c, err := client.Open(dir)
	must(err)
	defer c.Close()
	r := Reshaper{Client: c, Machine: &deploy.Machine{Dir: dir}}
	_, _, err = r.Pull(t.Context())
	must(err)
	pulled, err := access.LoadTokens(dir)
	must(err)
	if pulled.Edition().Digest != own.Edition().Digest {
		t.Error("the damaged list has replaced the directory's")
	}
	if pulled.Revision != own.Revision+1 {
		t.Errorf("it has revision %d, and the plane %d", pulled.Revision, own.Revision)
	}
}
