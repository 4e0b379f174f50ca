package operator

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"

	"baton/internal/operator/api/access"
)

// desk sends JSON to one node, as an operator's own program does.
type desk struct {
	t          testing.TB
	url, token string
	key        string // for Idempotency-Key
}

func (s *site) desk(node string) desk {
	id, err := s.topology().NodeNamed(node)
	must(s.t, err)
	token, err := access.Secret(s.dir, access.Admin)
	must(s.t, err)
	return desk{t: s.t, url: "http://" + s.topology().Node(id).API, token: token}
}

func (d desk) named(key string) desk {
	d.key = key
	return d
}

// send returns the status and the body of the answer, or the error.
func (d desk) send(method, path, body string) string {
	r, err := http.NewRequestWithContext(d.t.Context(), method, d.url+path, strings.NewReader(body))
	if err != nil {
		return err.Error()
	}
	r.Header = http.Header{"Authorization": {"Bearer " + d.token}, "Content-Type": {"application/json"}, "Idempotency-Key": {d.key}}
	answer, err := http.DefaultClient.Do(r)
	if err != nil {
		return err.Error()
	}
	text, err := io.ReadAll(answer.Body)
	if err := cmp.Or(err, answer.Body.Close()); err != nil {
		return err.Error()
	}
	return fmt.Sprint(answer.StatusCode, " ", string(text))
}

// gets sends a request whose answer must have that status and text.
func (d desk) gets(status int, text, method, path, body string) string {
	d.t.Helper()
	got := d.send(method, path, body)
	if !strings.HasPrefix(got, fmt.Sprint(status)) || !strings.Contains(got, text) {
		d.t.Errorf("%s %s %s got %s, want %d and %q", method, path, body, got, status, text)
	}
	return got
}

const simKeys = `"k":"` + simK + `","opc":"` + simOPc + `"`

func TestARepeatChangesNothingThoughASubscriberHasGoneOrMoved(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "3", "--planes", "0", "--replicas", "1")
	d, other := s.desk("ground-1.0.0"), s.desk("ground-2.0.0")
	stays, goes := "/v1/subscribers/"+s.imsi(0), "/v1/subscribers/"+s.imsi(1)
	at := func(home string) string { return `{` + simKeys + `,"home":"` + home + `","balance_bytes":100}` }
	d.gets(200, "created", "PUT", stays, at("ground-1"))
	created := d.named("create").gets(200, "created", "PUT", goes, at("ground-1"))
	batch := fmt.Sprintf(`{"changes":[{"imsi":%q,"action":"unbar"},{"imsi":%[1]q,"action":"set_balance","bytes":50},{"imsi":%q,"action":"delete"}]}`, s.imsi(0), s.imsi(1))
	d.gets(200, "updated", "POST", goes+"/top-ups", `{"bytes":1,"key":"before"}`)
	first := d.named("batch").gets(200, "updated", "POST", "/v1/changes", batch)
	d.gets(200, "updated", "POST", stays+"/bar", "")
	d.gets(200, "updated", "POST", stays+"/top-ups", `{"bytes":7,"key":"after"}`)

	repeat := func() {
		t.Helper()
		other.named("batch").gets(200, first, "POST", "/v1/changes", batch)
		other.named("create").gets(200, created, "PUT", goes, at("ground-1"))
		if got := s.subscriber(s.imsi(0)); !got.Barred || got.BalanceBytes != 57 {
			t.Errorf("the repeats left %+v", got)
		}
	}
	repeat()
	d.gets(404, "no home", "GET", goes, "")

	moved := d.named("move").gets(200, "created", "PUT", goes, at("ground-2"))
	repeat()
	d.gets(200, `"home":"ground-2"`, "GET", goes, "")

	// Its first attempt inherited a top-up from ground-1, and another would inherit two.
	d.gets(200, "updated", "POST", goes+"/top-ups", `{"bytes":1,"key":"between"}`)
	deleted := d.named("delete").gets(200, "updated", "DELETE", goes, "")
	d.named("delete").gets(200, deleted, "DELETE", goes, "")
	d.named("move").gets(200, moved, "PUT", goes, at("ground-2"))
	d.gets(404, "no home", "GET", goes, "")
}

func TestEveryHomeHasTheSamePlans(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "3", "--planes", "0", "--replicas", "1")
	desks := []desk{s.desk("ground-1.0.0"), s.desk("ground-2.0.0"), s.desk("ground-3.0.0")}
	differ := func() error {
		first := desks[0].send("GET", "/v1/plans", "")
		for _, d := range desks[1:] {
			if got := d.send("GET", "/v1/plans", ""); got != first {
				return fmt.Errorf("one home has %s and another %s", first, got)
			}
		}
		return nil
	}
	for round := range 20 {
		var setting sync.WaitGroup
		for i, d := range desks {
			setting.Go(func() {
				d.gets(204, "", "PUT", "/v1/plans/gold", fmt.Sprintf(`{"voice":true,"data":true,"rate_bits_per_s":%d}`, 1000*round+i))
			})
		}
		setting.Wait()
		must(t, differ())
	}

	var setting sync.WaitGroup
	for i, edit := range []string{`{"voice":false}`, `{"data":false}`, `{"rate_bits_per_s":7}`} {
		setting.Go(func() { desks[i].gets(200, "gold", "PATCH", "/v1/plans/gold", edit) })
	}
	setting.Wait()
	desks[1].gets(200, `"gold","voice":false,"data":false,"rate_bits_per_s":7}`, "GET", "/v1/plans", "")

	// A home that is down, and the node that took the request, are both killed.
	s.signal("ground-3.0.0", syscall.SIGKILL)
	desks[1].gets(503, "yet to reach ground-3.0", "PUT", "/v1/plans/silver", `{"voice":true,"data":false}`)
	s.signal("ground-2.0.0", syscall.SIGKILL)
	s.ok("down")
	s.ok("up")
	eventually(t, differ)
	desks[2].gets(200, "silver", "GET", "/v1/plans", "")
}

func TestARequestIsAppliedAsWrittenOrRefused(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	vendors := s.provision(2)
	d, one, third := s.desk("ground-1.0.0"), "/v1/subscribers/"+s.imsi(0), "/v1/subscribers/"+s.imsi(2)

	d.gets(200, "created", "PUT", third, `{`+simKeys+`,"balance_bytes":0}`)
	d.gets(200, `"prepaid":true,"balance_bytes":0`, "GET", third, "")
	d.gets(422, "not prepaid", "PUT", third, `{"prepaid":false,"balance_bytes":5}`)
	d.gets(200, "updated", "PUT", third+"/balance", `{"bytes":9007199254740992}`)
	d.gets(409, "2^53", "POST", third+"/top-ups", `{"bytes":1,"key":"more"}`)

	for _, standing := range []string{`"barred":true`, `"prepaid":true`, `"balance_bytes":0`} {
		d.gets(409, "another bar or balance", "PUT", one, `{`+standing+`}`)
	}
	d.gets(200, "unchanged", "PUT", one, `{"barred":false,"prepaid":false}`)
	d.gets(200, "updated", "PUT", one, `{"barred":true,"bar_and_balance":"replace"}`)
	d.gets(200, `"barred":true,"prepaid":false`, "GET", one, "")

	d.gets(409, "another subscriber has", "PUT", one, `{"msisdn":"00447700900001"}`)
	s.says(0, s.imsi(1), "subscriber", "list", "00447700900001")
	s.says(0, "is updated", "subscriber", "add", s.imsi(0), "--msisdn", "")
	d.gets(200, `"msisdn":""`, "GET", one, "")
	s.says(2, "--plan is empty", "subscriber", "add", s.imsi(0), "--plan", "")
	s.says(2, "--key is empty", "subscriber", "top-up", s.imsi(2), "1", "--key", "")

	rekey := []string{"subscriber", "add", s.imsi(1), "--k", simOPc, "--opc", simK}
	s.says(2, "--replace-keys", rekey...)
	s.says(0, "is updated", append(rekey, "--replace-keys")...)
	s.says(2, "line 3: the subscriber has other keys", "subscriber", "import", vendors)
	d.gets(409, "replace_keys", "PUT", "/v1/subscribers/"+s.imsi(1), `{`+simKeys+`}`)
	s.says(0, "is unchanged", rekey...)
	s.says(0, "1 updated", "subscriber", "import", vendors, "--replace-keys")
}
