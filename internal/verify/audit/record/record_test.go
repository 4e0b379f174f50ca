package record

import (
	"bytes"
	"testing"
	"time"
)

func written(t testing.TB, e Event) []byte {
	var log Log
	var file bytes.Buffer
	log.Add(e)
	if err := log.Write(&file, Header{Lease: time.Second}); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestARecordIsReadWholeOrNotAtAll(t *testing.T) {
	e := Event{Kind: Bill, At: time.Minute, Phone: 3, Session: 1<<63 + 1, Up: 7}
	file := written(t, e)
	if h, events, err := Read(bytes.NewReader(file)); err != nil || h.Lease != time.Second || len(events) != 1 || *events[0] != e {
		t.Errorf("read %+v, %v, %v", h, events, err)
	}
	if _, _, err := Read(bytes.NewReader(file[:len(file)-4])); err == nil {
		t.Error("a truncated record was accepted")
	}
}

func FuzzRead(f *testing.F) {
	f.Add(written(f, Event{Kind: Phone}))
	f.Fuzz(func(t *testing.T, file []byte) {
		if h, _, err := Read(bytes.NewReader(file)); err == nil && h.Format != Format {
			t.Errorf("format %d was accepted", h.Format)
		}
	})
}
