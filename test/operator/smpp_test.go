package operator

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"baton/internal/texts/text"
)

const kannelConfig = `group = core
admin-port = %[1]d
admin-interface = 127.0.0.1
admin-password = unused
smsbox-port = %[2]d
smsbox-interface = 127.0.0.1

group = smsc
smsc = smpp
smsc-id = baton
host = 127.0.0.1
port = %[3]d
transceiver-mode = true
smsc-username = shore
smsc-password = secret
system-type = ""
reconnect-delay = 1

group = smsbox
bearerbox-host = 127.0.0.1
sendsms-port = %[4]d
sendsms-interface = 127.0.0.1

group = sendsms-user
username = user
password = user
max-messages = 16
concatenation = true

group = sms-service
keyword = default
get-url = "%[5]s/text?from=%%p&to=%%P&coding=%%c&text=%%b"
max-messages = 0
`

// background runs a program until the test ends, once it listens on a port, and shows what it printed if the test fails.
func background(t *testing.T, cmd *exec.Cmd, port int) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	cmd.Stdout, cmd.Stderr = log, log
	must(t, errors.Join(cmd.Start(), log.Close()))
	t.Cleanup(func() {
		_, _ = cmd.Process.Kill(), cmd.Wait() // it ends as killed, unless it has failed already
		if printed := read(t, log.Name()); t.Failed() {
			t.Logf("%s printed:\n%s", cmd.Path, printed[max(len(printed)-4000, 0):])
		}
	})
	eventually(t, func() error {
		conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

// Kannel cuts its long texts up, and a standard UE joins them.
func TestKannelSendsAndReceivesBySMPP(t *testing.T) {
	if _, err := exec.LookPath("bearerbox"); err != nil {
		t.Skip("it needs Debian's kannel")
	}
	t.Parallel()
	s := startWithEdges(newSite(t))
	s.provision(1)
	s.ok("application", "put", "shore", "7000", "Tidewater")
	a := s.air()
	ue, cell := a.ue(0), a.tower(1)
	var shown []string // it belongs to the air's loop
	ue.OnLetter = func(l *text.Letter) {
		shown = append(shown, map[bool]string{true: l.Outcome.String(), false: string(l.From) + ": " + l.Body}[l.IsReport()])
	}
	awaitShown := func(want ...string) {
		t.Helper()
		a.await(fmt.Sprintf("the UE shows %q", want), func() bool { return slices.Equal(shown, want) })
		a.loop.Do(func() { shown = nil })
	}
	a.loop.Do(func() { ue.SwitchOn(cell.GNB) })
	a.await("the UE has a session", ue.Serving)

	var mu sync.Mutex
	var heard []string
	service := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		q := r.URL.Query()
		mu.Lock()
		defer mu.Unlock()
		heard = append(heard, q.Get("report")+q.Get("from")+" "+q.Get("to")+" "+text.Join([]text.Part{{Wide: q.Get("coding") == "2", Body: q.Get("text")}}))
	}))
	defer service.Close()
	port := freePorts(t)
	config := write(t, fmt.Sprintf(kannelConfig, port, port+1, port+2, port+3, service.URL))
	background(t, s.as("shore", "texts").command("text", "smpp", "shore", "--country-code", "44", "--listen", fmt.Sprint("127.0.0.1:", port+2), "--password-file", write(t, "secret\n")), port+2)
	background(t, exec.Command("bearerbox", "-v", "1", config), port+1)
	background(t, exec.Command("smsbox", "-v", "1", config), port+3)

	latin, cyrillic := strings.Repeat("Gale {€} @ é_", 40), strings.Repeat("шторм 🌊", 40)
	for _, q := range []url.Values{
		{"from": {"Tidewater"}, "to": {"+" + numberOf(0)}, "text": {latin}},
		{"from": {"7000"}, "to": {numberOf(0)[2:]}, "text": {cyrillic}, "coding": {"2"}}, // Kannel calls a number with no plus national
		{"from": {"7000"}, "to": {"999"}, "text": {"astray"}},
	} {
		sent := q.Get("from") + ": " + q.Get("text")
		q.Set("dlr-url", service.URL+"/report?report=%d")
		response, err := http.Get(fmt.Sprintf("http://127.0.0.1:%d/cgi-bin/sendsms?username=user&password=user&charset=UTF-8&dlr-mask=3&%s", port+3, q.Encode()))
		must(t, err)
		answer, err := io.ReadAll(response.Body)
		must(t, errors.Join(err, response.Body.Close()))
		if response.StatusCode != http.StatusAccepted {
			t.Fatalf("kannel answers %s", answer)
		}
		if q.Get("to") != "999" {
			awaitShown(sent)
		}
	}
	a.loop.Do(func() {
		ue.SendText("7000", latin, "", text.Terms{WantsReport: true})
		ue.SendText("7000", cyrillic, "", text.Terms{WantsReport: true})
	})
	awaitShown("delivered", "delivered")
	// Kannel's report 1 is a delivery, and 2 a failure.
	want := []string{"+" + numberOf(0) + " 7000 " + latin, "+" + numberOf(0) + " 7000 " + cyrillic, "1  ", "1  ", "2  "}
	eventually(t, func() error {
		mu.Lock()
		defer mu.Unlock()
		if got := slices.Sorted(slices.Values(heard)); !slices.Equal(got, want) {
			return fmt.Errorf("kannel has passed on %q", got)
		}
		return nil
	})
}
