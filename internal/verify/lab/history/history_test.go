package history

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/model/session"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func everybody(int32) bool { return true }

func text[T any, P record[T]](m mode, v T) string {
	l := line{mode: m}
	P(&v).code(&l)
	return strings.TrimSuffix(string(l.text), "\t")
}

// everyEvent returns an event of each kind, with every field set.
func everyEvent() []Event {
	events := eventLayouts()
	for i := range events {
		events[i] = Event{
			Kind: events[i].Kind, At: 1 << 50, Since: 2, Until: 3, Uplink: true, ToPhone: true, Resumed: true, Barred: true, NoCredit: true,
			Cause: 4, Damage: WrongAddress, Core: 5, Target: 6, Node: 7, Epoch: 8, NextEpoch: 9, Version: 10, Address: 1<<32 - 1,
			Move: 11, Units: 12, Session: 1<<64 - 1, Record: 13, VoiceBytes: 14, DataBytes: 15, Frames: FrameCounts{16, 17, 18, 19},
			Cores: []session.CoreID{20, 21}, Gaps: []time.Duration{22, 23},
		}
	}
	return events
}

func TestACrowdsRecordIsReadBack(t *testing.T) {
	dir := t.TempDir()
	phones := []Phone{{IMSI: session.IMSI([]byte("001010000000001")), Group: 1, Home: 2, Partner: Nobody, Prepaid: true, BalanceBytes: 3}}
	log, err := NewLog(dir, phones)
	must(t, err)
	var want, got []string
	for range 200 { // several batches
		for _, e := range everyEvent() {
			log.Add(e)
			want = append(want, text(writing, e))
		}
	}
	must(t, log.Close(Totals{Packets: 5}))

	c, err := OpenCrowd(dir)
	must(t, err)
	must(t, c.ReadEvents(everybody, func(e *Event) { got = append(got, text(writing, *e)) }))
	if !slices.Equal(got, want) || !slices.Equal(c.Phones, phones) || c.Totals.Packets != 5 {
		t.Errorf("read %d of %d events, phones %v, totals %+v", len(got), len(want), c.Phones, c.Totals)
	}

	path := filepath.Join(dir, eventsFile)
	whole, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, whole[:len(whole)-4], 0o644))
	if err := c.ReadEvents(everybody, func(*Event) {}); err == nil || !strings.Contains(err.Error(), eventsFile) {
		t.Errorf("a file that is cut short gave %v", err)
	}
}

func TestBadLinesAreRefused(t *testing.T) {
	for content, want := range map[string]string{
		"# baton history 2\n":                        `begins "# baton history 2"`,
		"":                                           "this build reads",
		firstLine + "\nlanded\t1\t0\n":               `line 2: column kind: "landed" is unknown`,
		firstLine + "\n# note\nwaited\t1\t0\n":       "line 3: column since is missing",
		firstLine + "\ndial\t1\t0\t0\n":              "too many columns",
		firstLine + "\ndial\t1\t4294967296\n":        "column phone",
		firstLine + "\nanswer\t1\t0\t2\t1\n":         "not 0 or 1",
		firstLine + "\nheard\t1\t0\t0\t20\ttwenty\n": "column gap",
	} {
		err := readLines(strings.NewReader(content), nil, func(*Event) error { return nil })
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", content, err, want)
		}
	}
}

func TestAnUnknownFormatIsRefusedByName(t *testing.T) {
	dir := t.TempDir()
	must(t, writeJSON(filepath.Join(dir, runFile), Run{Format: 7}))
	if _, err := ReadRun(dir); err == nil || !strings.Contains(err.Error(), "format 7") {
		t.Errorf("got %v", err)
	}
}

func TestAHistoryIsNotOverwritten(t *testing.T) {
	dir := t.TempDir()
	r, err := NewRecorder(dir)
	must(t, err)
	must(t, r.Close(Run{}))
	if _, err := NewRecorder(dir); err == nil {
		t.Error("a second history was begun in the same directory")
	}
}

// A stranger writes a checker from the package's doc comment, so it must give every line's columns as they are.
func TestTheDocCommentListsEveryLayout(t *testing.T) {
	manual, err := os.ReadFile("doc.go")
	must(t, err)
	layouts := []string{text(naming, Phone{}), text(naming, Action{}), text(naming, Bill{}), text(naming, Sample{})}
	for _, e := range eventLayouts() {
		layouts = append(layouts, text(naming, e))
	}
	for _, layout := range layouts {
		if want := "`" + strings.ReplaceAll(layout, "\t", " ") + "`"; !bytes.Contains(manual, []byte(want)) {
			t.Errorf("doc.go lacks %s", want)
		}
	}
}

func TestHistogramQuantiles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var halves [2]Histogram
	values := make([]time.Duration, 1000)
	for i := range values {
		values[i] = time.Duration(random.Int64N(1<<(i%36))) * time.Microsecond
		halves[i%2].Add(values[i])
	}
	slices.Sort(values)
	saved, err := json.Marshal(halves[1])
	must(t, err)
	var all Histogram
	must(t, json.Unmarshal(saved, &all))
	all.Merge(&halves[0])
	for rank, exact := range values {
		if got := all.Quantile(float64(rank+1) / 1000); got < exact || got > exact+exact/512 {
			t.Errorf("rank %d is %v, want %v", rank+1, got, exact)
		}
	}
	if all.Count() != 1000 || all.Quantile(1) != values[999] || new(Histogram).Quantile(0.5) != 0 {
		t.Errorf("count %d, max %v", all.Count(), all.Quantile(1))
	}
}

// roundTrip requires that whatever can be read is read the same after being written again.
func roundTrip[T any, P record[T]](t *testing.T, content string) {
	// An error is a fine answer to such input.
	_ = readLines[T, P](strings.NewReader(firstLine+"\n"+content), nil, func(v *T) error {
		must(t, readLines[T, P](strings.NewReader(firstLine+"\n"+text[T, P](writing, *v)), nil, func(again *T) error {
			if !reflect.DeepEqual(v, again) {
				t.Errorf("%+v became %+v", v, again)
			}
			return nil
		}))
		return nil
	})
}

func FuzzLines(f *testing.F) {
	for _, e := range everyEvent() {
		f.Add(text(writing, e))
	}
	f.Add("credit\t001010000000001\t1\t2\t3\t0\t0\t500")
	f.Add("256\t0\t512\t001010000000001\t1\t2\t3\tmetered\t0\t0\t5\t6")
	f.Fuzz(func(t *testing.T, content string) {
		roundTrip[Event](t, content)
		roundTrip[Phone](t, content)
		roundTrip[Action](t, content)
		roundTrip[Bill](t, content)
		roundTrip[Sample](t, content)
	})
}

func FuzzHistogram(f *testing.F) {
	f.Add([]byte("[[0,1],[9007199254740991,2]]"))
	f.Fuzz(func(t *testing.T, saved []byte) {
		var h Histogram
		if json.Unmarshal(saved, &h) == nil && h.Quantile(1) < 0 {
			t.Errorf("the maximum is %v", h.Quantile(1))
		}
	})
}
