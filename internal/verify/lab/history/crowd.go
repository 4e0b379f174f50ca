package history

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"baton/internal/model/session"
)

// Phone says who a phone is. A crowd's phones are numbered from 0 in the order of their lines.
type Phone struct {
	IMSI         session.IMSI
	Group        int
	Home         session.CoreID
	Partner      int32 // the other phone of its local call, in the same crowd, or Nobody
	Silent       bool
	Prepaid      bool
	BalanceBytes uint64 // as provisioned
}

func (p *Phone) code(l *line) {
	imsi(l, &p.IMSI)
	number(l, "group", &p.Group)
	number(l, "home", &p.Home)
	number(l, "partner", &p.Partner)
	flag(l, "silent", &p.Silent)
	flag(l, "prepaid", &p.Prepaid)
	number(l, "balance_bytes", &p.BalanceBytes)
}

// Totals is what a crowd knows only at its end. Its presence shows that the crowd's record is whole.
type Totals struct {
	Format     int         `json:"format"`
	Events     uint64      `json:"events"`
	Stalls     uint64      `json:"stalls"`         // times that the crowd waited for its own record to be written
	Packets    uint64      `json:"packets"`        // that arrived at either end, and were examined
	VoiceDelay []Histogram `json:"voice_delay"`    // by group
	Delayed    []uint64    `json:"frames_delayed"` // by group
	Lag        Histogram   `json:"lag"`
	Unread     Histogram   `json:"unread"` // how long datagrams waited to be read

	DataSent       uint64    `json:"data_sent"`
	DataDuplicated uint64    `json:"data_duplicated"`
	DataDelay      Histogram `json:"data_delay"`

	AssociationsLost uint64 `json:"associations_lost,omitempty"` // by its gNBs, from Run.Start to Run.End

	// What edges did against the standard.
	EdgeFaults     uint64 `json:"edge_faults,omitempty"`
	FirstEdgeFault string `json:"first_edge_fault,omitempty"`

	Texts *Texts `json:"texts,omitempty"`
}

const (
	phonesFile = "phones.tsv.gz"
	eventsFile = "events.tsv.gz"
	totalsFile = "totals.json"

	batchEvents   = 1024
	queuedBatches = 256
	// A window's opening makes two events for each phone. While there is room, they
	// are written at a quarter of the speed, so that they take no processor from a call.
	restPerWork = 3
)

// CrowdDir returns where in a history directory one crowd keeps its record.
func CrowdDir(dir string, crowd int) string {
	return filepath.Join(dir, fmt.Sprintf("crowd-%d", crowd))
}

// Log writes a crowd's record. One goroutine adds events, and another, the
// Log's own, formats and compresses them. When queuedBatches are waiting, Add
// waits too and counts a stall; nothing is dropped.
type Log struct {
	dir    string
	batch  []Event
	full   chan []Event
	free   chan []Event
	done   chan error
	events uint64
	stalls uint64
}

// NewLog starts a crowd's record in dir, a CrowdDir.
func NewLog(dir string, phones []Phone) (*Log, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	roster, err := createTable(filepath.Join(dir, phonesFile), Phone{})
	if err != nil {
		return nil, err
	}
	for i := range phones {
		roster.add(&phones[i])
	}
	if err := roster.close(); err != nil {
		return nil, err
	}
	events, err := createTable(filepath.Join(dir, eventsFile), eventLayouts()...)
	if err != nil {
		return nil, err
	}
	l := &Log{
		dir:   dir,
		batch: make([]Event, 0, batchEvents),
		full:  make(chan []Event, queuedBatches),
		free:  make(chan []Event, queuedBatches+2), // room for every batch that can exist
		done:  make(chan error, 1),
	}
	go func() {
		for batch := range l.full {
			began := time.Now()
			for i := range batch {
				events.add(&batch[i])
			}
			if waiting := len(l.full); waiting > 0 && waiting < queuedBatches/2 {
				time.Sleep(restPerWork * min(time.Since(began), time.Millisecond))
			}
			clear(batch)
			l.free <- batch[:0]
		}
		l.done <- events.close()
	}()
	return l, nil
}

// Add records an event. Its slices must not change afterwards.
func (l *Log) Add(e Event) {
	l.events++
	l.batch = append(l.batch, e)
	if len(l.batch) < batchEvents {
		return
	}
	if len(l.full) == cap(l.full) {
		l.stalls++
	}
	l.full <- l.batch
	select {
	case l.batch = <-l.free:
	default:
		l.batch = make([]Event, 0, batchEvents)
	}
}

// Events returns how many events have been added.
func (l *Log) Events() uint64 { return l.events }

// Close ends the record. It fills in the format and the counts of events and stalls.
func (l *Log) Close(t Totals) error {
	l.full <- l.batch
	close(l.full)
	if err := <-l.done; err != nil {
		return err
	}
	t.Format, t.Events, t.Stalls = Format, l.events, l.stalls
	return writeJSON(filepath.Join(l.dir, totalsFile), t)
}

// Crowd is a crowd's record, opened for reading.
type Crowd struct {
	Phones []Phone
	Totals Totals
	dir    string
}

// OpenCrowd reads all but the events of the record in dir, a CrowdDir.
func OpenCrowd(dir string) (*Crowd, error) {
	c := &Crowd{dir: dir}
	if err := ReadJSON(filepath.Join(dir, totalsFile), &c.Totals); errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("the crowd never finished its record: %w", err)
	} else if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, phonesFile)
	err := readTable(path, nil, func(p *Phone) error {
		c.Phones = append(c.Phones, *p)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for i, p := range c.Phones {
		if p.Partner != Nobody && (!c.has(p.Partner) || int(p.Partner) == i || int(c.Phones[p.Partner].Partner) != i) {
			return nil, fmt.Errorf("%s: phone %d names the partner %d, which does not name it back", path, i, p.Partner)
		}
	}
	return c, nil
}

func (c *Crowd) has(phone int32) bool { return phone >= 0 && int(phone) < len(c.Phones) }

// ReadEvents calls each for every event of the phones that are wanted, Nobody
// among them, in the order written. The event is valid only during the call,
// but its slices may be kept.
func (c *Crowd) ReadEvents(wanted func(phone int32) bool, each func(*Event)) error {
	chosen := make([]bool, len(c.Phones))
	for p := range chosen {
		chosen[p] = wanted(int32(p))
	}
	wants := func(p int32) bool { return !c.has(p) || chosen[p] }
	path, n := filepath.Join(c.dir, eventsFile), uint64(0)
	err := readTable(path, wants, func(e *Event) error {
		if !c.has(e.Phone) && (e.Kind != BadPacket || e.Phone != Nobody) {
			return fmt.Errorf("the crowd has no phone %d", e.Phone)
		}
		n++
		if e.Phone == Nobody && wanted(Nobody) || e.Phone != Nobody && chosen[e.Phone] {
			each(e)
		}
		return nil
	})
	if err == nil && n != c.Totals.Events {
		return fmt.Errorf("%s has %d events, but %s says %d", path, n, totalsFile, c.Totals.Events)
	}
	return err
}
