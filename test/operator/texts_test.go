package operator

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/operator/api/model"
	"baton/internal/operator/console/browsertest"
	"baton/internal/phone"
	"baton/internal/texts/text"
)

// silentTexter is the phone.TextObserver of a street, whose tests fetch the letters themselves.
type silentTexter struct{}

func (silentTexter) Saved(mono.Time, phone.Index, string)   {}
func (silentTexter) Refused(mono.Time, phone.Index, string) {}
func (silentTexter) Arrived(mono.Time, phone.Index)         {}

func numberOf(i int) string { return fmt.Sprintf("4477009%05d", i) }

// text has a phone send one, and waits until it is saved.
func (st *street) text(from phone.Index, to, body string, terms text.Terms) {
	st.mu.Lock()
	err := st.beam.SendText(mono.Now(), from, text.Address(to), body, "", terms)
	st.mu.Unlock()
	must(st.site.t, err)
	eventually(st.site.t, func() error {
		st.mu.Lock()
		defer st.mu.Unlock()
		if n := st.beam.UnsavedParts(from); n > 0 {
			return fmt.Errorf("%d parts are not saved", n)
		}
		return nil
	})
}

// awaitLetters demands that these are a phone's next: each a sender and a body, or an outcome.
func (st *street) awaitLetters(p phone.Index, want ...string) {
	st.site.t.Helper()
	var got []string
	eventually(st.site.t, func() error {
		st.mu.Lock()
		defer st.mu.Unlock()
		for _, l := range slices.Clone(st.beam.Letters(p)) {
			got = append(got, map[bool]string{true: l.Outcome.String(), false: string(l.From) + ": " + l.Body}[l.IsReport()])
			st.beam.Keep(mono.Now(), p, l.Number)
		}
		if !slices.Equal(got, want) {
			return fmt.Errorf("phone %d has %q, and not %q", p, got, want)
		}
		return nil
	})
}

// as returns the site as the holder of a new token sees it.
func (s *site) as(name, role string) *site {
	return &site{t: s.t, dir: s.dir, env: []string{"BATON_TOKEN=" + strings.TrimSpace(s.ok("token", "create", name, "--role", role))}}
}

func (s *site) awaitInbox(application string, want ...string) {
	s.t.Helper()
	var got []string
	eventually(s.t, func() error {
		for line := range strings.Lines(s.ok("text", "inbox", application, "--take")) {
			var l model.Letter
			must(s.t, json.Unmarshal([]byte(line), &l))
			if l.Report != nil {
				l.From, l.Text = l.Report.IDs[0], l.Report.Outcome
			}
			got = append(got, l.From+": "+l.Text)
		}
		if !slices.Equal(got, want) {
			return fmt.Errorf("%s has %q, and not %q", application, got, want)
		}
		return nil
	})
}

func TestTextsWaitThroughAnElectionAndARestore(t *testing.T) {
	t.Parallel()
	const secret = "only for its receiver"
	old := start(t, "--ground", "2", "--planes", "0")
	old.provision(8)
	old.ok("application", "put", "weather", "7000", "Tidewater")
	old.ok("application", "put", "abroad", "1*")
	old.says(2, "another application has 7000", "application", "put", "abroad", "7000")
	weather := old.as("weather/1", "texts")
	weather.says(2, "not among its numbers", "text", "send", numberOf(0), "hello", "--application", "weather", "--from", "112")
	weather.says(2, "application's own token", "text", "send", numberOf(0), "hello", "--application", "abroad")
	weather.says(2, "longer than 16 SMS", "text", "send", numberOf(0), strings.Repeat("ж", 1073), "--application", "weather")
	weather.says(2, "role reader", "subscriber", "show", old.imsi(0))
	old.says(2, "application's own token", "text", "inbox", "weather")

	phones := old.street(1)
	phones.attach("ground-2")
	id := strings.TrimSpace(weather.ok("text", "send", "+"+numberOf(0), "Gale warning", "--application", "weather", "--from", "Tidewater", "--report"))
	phones.awaitLetters(0, "Tidewater: Gale warning")
	weather.awaitInbox("weather", id+": delivered")
	old.signal("ground-1.0.0", syscall.SIGKILL)
	long := strings.Repeat("海上は晴れ🌊", 100)
	for i := 1; i < 8; i++ {
		phones.text(0, numberOf(i), long, text.Terms{WantsReport: true})
	}
	phones.text(0, "12025550100", secret, text.Terms{})
	phones.text(0, "999", "astray", text.Terms{})
	phones.awaitLetters(0, "unknown_number")
	eventually(t, func() error {
		if list := strings.Join(strings.Fields(old.ok("application", "list")), " "); !strings.Contains(list, "abroad 1 1*") {
			return fmt.Errorf("no text waits for the prefix: %s", list)
		}
		return nil
	})
	old.says(0, "SMS sent        79", "billing", "show", old.imsi(0))

	sentFromConsole := false
	t.Run("in the console", func(t *testing.T) {
		b := browsertest.Open(t, strings.TrimSpace(old.ok("console", "--admin")))
		b.Type("#search", numberOf(1))
		b.Shows("#facts", numberOf(1))
		b.Click("#texts summary")
		b.Shows("#mailbox", "Waiting: 1 text and")
		b.Shows("#text-from", "Tidewater")
		b.Type("#text", "<b>hello</b>\r")
		b.Shows("#mailbox", "Waiting: 2 texts and")
		b.CheckClean()
		sentFromConsole = true
	})
	phones.stop()
	backup := filepath.Join(t.TempDir(), "backup")
	old.ok("backup", backup)
	old.ok("down")
	logs, err := filepath.Glob(filepath.Join(old.dir, "data", "*", "audit", "*"))
	must(t, err)
	for _, path := range logs {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), "Gale") {
			t.Errorf("%s has a text's content", path)
		}
	}

	s := newSite(t)
	s.ok("init", "--from-backup", backup, "--keys-from", old.dir, "--stopped-at", "now", "--pool", "10.8.0.0/15")
	s.up()
	s.ok("restore", backup)
	s.as("abroad", "texts").awaitInbox("abroad", numberOf(0)+": "+secret)
	restored := s.street(8)
	restored.mu.Lock()
	restored.beam.Recall(0, phones.beam.TextMemory(0))
	restored.mu.Unlock()
	restored.attach("ground-2")
	for i := phone.Index(1); i < 8; i++ {
		want := []string{numberOf(0) + ": " + long}
		if i == 1 && sentFromConsole {
			want = append(want, "7000: <b>hello</b>")
		}
		restored.awaitLetters(i, want...)
	}
	restored.awaitLetters(0, slices.Repeat([]string{"delivered"}, 7)...)
	restored.text(0, numberOf(0), "afterwards", text.Terms{})
	restored.awaitLetters(0, numberOf(0)+": afterwards")
}
