package history

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// ActionKind is the scenario's name for what an operator did.
type ActionKind uint8

// The kinds of action.
const (
	Revoke ActionKind = iota + 1
	Replan
	Credit
)

var actionWords = []string{Revoke: "revoke", Replan: "replan", Credit: "credit"}

func (k ActionKind) String() string { return actionWords[k] }

// Action is one change to one subscriber, as the operator's client saw it.
type Action struct {
	Kind      ActionKind
	IMSI      session.IMSI
	Requested mono.Time // the first attempt was sent
	Answered  mono.Time // success came back; zero if it never did, and the outcome is unknown
	Version   session.Version
	Voice     bool   // Replan: the new plan allows voice
	Data      bool   // Replan: the new plan allows data
	Bytes     uint64 // Credit: the new balance
}

func (a *Action) code(l *line) {
	word(l, "kind", &a.Kind, actionWords)
	imsi(l, &a.IMSI)
	number(l, "requested", &a.Requested)
	number(l, "answered", &a.Answered)
	number(l, "version", &a.Version)
	flag(l, "voice", &a.Voice)
	flag(l, "data", &a.Data)
	number(l, "bytes", &a.Bytes)
}

// Bill is one record of the billing export. Its home shard and position name it.
type Bill struct {
	Home     session.ShardID
	Position uint64
	admin.Charge
}

var usageWords = []string{session.UsageMetered: "metered", session.UsageCall: "call", session.UsageEvent: "event", session.UsageText: "text", session.UsageTextIn: "text_in", session.UsageTextRelayed: "text_relayed", session.UsageIMS: "ims"}

func (b *Bill) code(l *line) {
	number(l, "home", &b.Home)
	number(l, "position", &b.Position)
	number(l, "served", &b.Served)
	imsi(l, &b.Usage.IMSI)
	number(l, "session", &b.Usage.Session)
	number(l, "epoch", &b.Usage.Epoch)
	number(l, "address", &b.Usage.Address)
	word(l, "kind", &b.Usage.Kind, usageWords)
	number(l, "record", &b.Usage.ID)
	number(l, "units", &b.Usage.Units)
	number(l, "uplink_bytes", &b.Usage.UplinkBytes)
	number(l, "downlink_bytes", &b.Usage.DownlinkBytes)
}

// Sample is what all of this host's nodes held at one moment.
type Sample struct {
	At        mono.Time
	RSSBytes  uint64
	DiskBytes uint64
}

func (s *Sample) code(l *line) {
	number(l, "at", &s.At)
	number(l, "rss_bytes", &s.RSSBytes)
	number(l, "disk_bytes", &s.DiskBytes)
}

const (
	actionsFile = "actions.tsv.gz"
	samplesFile = "samples.tsv.gz"
	billsDir    = "bills"
)

// Recorder writes the runner's part of a history. Any goroutine may call it.
// Close reports the first write that failed.
type Recorder struct {
	dir     string
	mu      sync.Mutex
	actions *table[Action, *Action]
	samples *table[Sample, *Sample]
	bills   map[session.ShardID]*billTable
}

type billTable struct {
	mu sync.Mutex
	*table[Bill, *Bill]
}

// NewRecorder starts a history in dir, which must not hold another.
func NewRecorder(dir string) (*Recorder, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if err := os.Mkdir(filepath.Join(dir, billsDir), 0o755); err != nil {
		return nil, err
	}
	actions, err := createTable(filepath.Join(dir, actionsFile), Action{})
	if err != nil {
		return nil, err
	}
	samples, err := createTable(filepath.Join(dir, samplesFile), Sample{})
	if err != nil {
		return nil, errors.Join(err, actions.close())
	}
	return &Recorder{dir: dir, actions: actions, samples: samples, bills: map[session.ShardID]*billTable{}}, nil
}

// Action records an operator's change.
func (r *Recorder) Action(a Action) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.actions.add(&a)
}

// Sample records the nodes' memory and disk.
func (r *Recorder) Sample(s Sample) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.samples.add(&s)
}

// Bill records one record of the billing export. Each home shard has a file of
// its own, so that shards are written and read in parallel.
func (r *Recorder) Bill(b Bill) error {
	if b.Usage.Kind == 0 || int(b.Usage.Kind) >= len(usageWords) {
		return fmt.Errorf("record %d of home shard %v has the unknown kind %d", b.Position, b.Home, b.Usage.Kind)
	}
	t, err := r.billsOf(b.Home)
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.add(&b)
	return t.err
}

func (r *Recorder) billsOf(home session.ShardID) (*billTable, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bills[home] == nil {
		t, err := createTable(filepath.Join(r.dir, billsDir, home.String()+".tsv.gz"), Bill{})
		if err != nil {
			return nil, err
		}
		r.bills[home] = &billTable{table: t}
	}
	return r.bills[home], nil
}

// Close ends the history with the run's description. No other call may be under way or follow.
func (r *Recorder) Close(run Run) error {
	err := errors.Join(r.actions.close(), r.samples.close())
	for _, t := range r.bills {
		err = errors.Join(err, t.close())
	}
	if err != nil {
		return err
	}
	run.Format = Format
	return writeJSON(filepath.Join(r.dir, runFile), run)
}

// ReadActions calls each for every action of a history. Its argument is valid only during the call.
func ReadActions(dir string, each func(*Action) error) error {
	return readTable(filepath.Join(dir, actionsFile), nil, each)
}

// ReadSamples calls each for every sample of a history. Its argument is valid only during the call.
func ReadSamples(dir string, each func(*Sample) error) error {
	return readTable(filepath.Join(dir, samplesFile), nil, each)
}

// BillFiles lists the files of a history's billing export, one for each home shard.
func BillFiles(dir string) ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(dir, billsDir))
	paths := make([]string, len(entries))
	for i, e := range entries {
		paths[i] = filepath.Join(dir, billsDir, e.Name())
	}
	return paths, err
}

// ReadBills calls each for every record in one of BillFiles. Its argument is valid only during the call.
func ReadBills(path string, each func(*Bill) error) error { return readTable(path, nil, each) }
