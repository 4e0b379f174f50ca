package backup

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
)

// Bug 775. After the first home has been read, and before the second is, a subscriber moves there, and its number goes to another.
func TestABackupRestoresTheLaterCopyThoughBothAreOfFirstPasses(t *testing.T) {
	moved := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		page := model.SubscriberPage{End: true}
		editedFrom, _ := strconv.Atoi(r.URL.Query().Get("edited_from"))
		switch giver := strings.Contains(r.URL.Path, "ground-1"); {
		case giver && editedFrom == 0:
			page.Subscribers = []model.Provisioned{copyOf(1, 1, "11", 0, 0)}
			close(moved)
		case !giver && editedFrom <= 1:
			<-moved
			page.Operations, page.Subscribers = 1, []model.Provisioned{copyOf(1, 1, "", 0, 0), copyOf(2, 2, "11", 0, 0)}
		}
		_, _ = w.Write(model.Encode(&page)) // the backup fails without it
	}))
	defer server.Close()
	dir, keys := t.TempDir(), deploy.NewHomeKeys()
	layout := deploy.DefaultLayout()
	layout.Replicas = 1
	f, err := layout.File()
	must(t, err)
	f.Cores[0].Shards[0].Nodes[0].API, f.Cores[1].Shards[0].Nodes[0].API = server.Listener.Addr().String(), ""
	topology, err := deploy.CreateWithKeys(dir, f, keys)
	must(t, err)
	c, err := client.Open(dir)
	must(t, err)
	defer c.Close()

	w := newWriter(c, t.TempDir())
	must(t, w.firstPasses(t.Context()))
	must(t, w.file(editsFile, func(out io.Writer) error { return w.edits(t.Context(), out) }))
	b := &Backup{Manifest: w.manifest, Topology: topology, dir: w.dir, homeKey: keys.Home}
	var holders string
	_, err = b.merge(func(s *model.Provisioned) error {
		if s.MSISDN.Key() != 0 {
			holders += string(s.IMSI[5])
		}
		return nil
	})
	if err != nil || holders != "2" {
		t.Errorf("the number is restored to the subscribers %q: %v", holders, err)
	}
}
