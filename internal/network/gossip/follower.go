package gossip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/protocol/signed"
)

// storedFile holds a process's documents, in its data directory.
const storedFile = "federation.signed"

// stored is the content of storedFile. Only files from before level 4 have the last three fields, which hold the federation file.
type stored struct {
	Documents signed.Set `json:"documents"`

	Revision  uint64 `json:"revision,omitempty"`
	YAML      []byte `json:"yaml,omitempty"`
	Signature []byte `json:"signature,omitempty"`
}

// kept returns the documents of a data directory, unchecked. If they are damaged there are none: peers have them.
func kept(dataDir string) signed.Set {
	var s stored
	text, _ := os.ReadFile(filepath.Join(dataDir, storedFile))
	_ = json.Unmarshal(text, &s)
	if len(s.YAML) > 0 {
		return s.Documents.With(signed.New(signed.File, s.Revision, s.YAML, s.Signature))
	}
	return s.Documents
}

// Later returns the federation file of a data directory if that is a later revision, and else t, with the directory's revocations.
// Unless there is a later revision it is much quicker than Recall.
func Later(t *federation.Topology, dataDir string, verify signed.Verifier) *federation.Topology {
	documents := kept(dataDir)
	if documents.Latest(signed.File).Revision > t.Revision {
		return Recall(t, dataDir, verify).Topology
	}
	for _, d := range documents {
		if d.Kind != signed.Revocations {
			continue
		}
		if _, err := d.Open(verify); err == nil {
			t = t.WithRevoked(signed.Set{d}.Revoked().Nodes)
		}
	}
	return t
}

// Recall returns t with the documents of a data directory. It passes over any of another federation.
func Recall(t *federation.Topology, dataDir string, verify signed.Verifier) State {
	s := NewState(t)
	for _, d := range kept(dataDir) {
		s, _ = s.With(d, verify)
	}
	return s.resolved(context.Background(), t)
}

// resolved looks up the names of a new Topology. One that fails keeps the address that it had, and Follower.Run reports it.
func (s State) resolved(ctx context.Context, old *federation.Topology) State {
	if s.Topology != old {
		s.Topology, _ = s.Topology.Resolve(ctx, net.DefaultResolver, old)
	}
	return s
}

// Host is the process that a Follower serves.
type Host struct {
	File    string // the federation file of its machine. A later revision there is taken too, for a process that no peer will speak to.
	DataDir string
	Verify  signed.Verifier
	// Adopted is called whenever Follower.State has changed. No two calls overlap.
	Adopted func()
}

// Troubles is what is wrong with a process's files. Each field is nil if all is well.
type Troubles struct {
	Rejected   error // a federation file
	Unresolved error // a name in the one in force
	NotSaved   error
}

// Follower owns a process's State. Any goroutine may call it.
type Follower struct {
	host    Host
	fetched chan signed.Document
	state   atomic.Pointer[State]

	mu      sync.Mutex // orders the changes of state
	saved   signed.Set
	refusal error // of the last signed file that a peer sent
}

// NewFollower starts from a state that Recall has returned.
func NewFollower(host Host, s State) *Follower {
	f := &Follower{host: host, fetched: make(chan signed.Document, maxFetches), saved: s.Documents}
	f.state.Store(&s)
	return f
}

// State returns the state in force. The pointer changes whenever that does.
func (f *Follower) State() *State { return f.state.Load() }

// Fetched is for Config.Fetched. If too many documents wait it drops this one, and the Peer fetches it again.
func (f *Follower) Fetched(d signed.Document) {
	select {
	case f.fetched <- d:
	default:
	}
}

// Take checks a document and adopts it. It returns when the disk has it.
func (f *Follower) Take(ctx context.Context, d signed.Document) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.take(ctx, d); err != nil {
		return err
	}
	return f.save()
}

func (f *Follower) take(ctx context.Context, d signed.Document) error {
	old := f.State()
	next, err := old.With(d, f.host.Verify)
	if err != nil || sameVersions(next.Documents, old.Documents) {
		return err
	}
	f.adopt(next.resolved(ctx, old.Topology))
	return nil
}

func (f *Follower) takeFile(t *federation.Topology) error {
	next, err := f.State().WithFile(t)
	if err == nil {
		f.adopt(next)
	}
	return err
}

func (f *Follower) adopt(next State) {
	if next.Topology.Revision > f.State().Topology.Revision {
		f.refusal = nil
	}
	f.state.Store(&next)
	f.host.Adopted()
}

func sameVersions(a, b signed.Set) bool {
	return slices.EqualFunc(a, b, func(a, b signed.Document) bool { return a.Version == b.Version })
}

func (f *Follower) save() error {
	documents := f.State().Documents
	if sameVersions(documents, f.saved) {
		return nil
	}
	s := stored{Documents: documents}
	text, err := json.Marshal(s)
	if err == nil {
		err = durable.MkdirAll(f.host.DataDir, 0o755)
	}
	if err == nil {
		err = durable.WriteFile(filepath.Join(f.host.DataDir, storedFile), text, 0o644)
	}
	if err != nil {
		return fmt.Errorf("its disk cannot keep the federation's signed files: %w", err)
	}
	f.saved = documents
	return nil
}

// Run takes what is fetched and follows the machine's file, until ctx ends. It calls report after each, and at least every second.
func (f *Follower) Run(ctx context.Context, report func(Troubles)) {
	watcher := federation.Watcher{Path: f.host.File}
	tick := time.NewTicker(federation.RereadEvery)
	defer tick.Stop()
	for ctx.Err() == nil {
		report(f.check(&watcher))
		select {
		case <-ctx.Done():
		case <-tick.C:
		case d := <-f.fetched:
			f.takeFetched(ctx, d)
		}
	}
}

func (f *Follower) takeFetched(ctx context.Context, d signed.Document) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.take(ctx, d); err != nil && d.Kind == signed.File {
		f.refusal = fmt.Errorf("it cannot take revision %d of the federation file from its peers: %w", d.Revision, err)
	}
}

func (f *Follower) check(w *federation.Watcher) Troubles {
	f.mu.Lock()
	defer f.mu.Unlock()
	w.InForce = f.State().text
	rejected := w.Check(f.State().Topology, f.takeFile)
	if rejected == nil || errors.Is(rejected, federation.ErrBehind) {
		rejected = f.refusal
	}
	return Troubles{Rejected: rejected, Unresolved: w.Unresolved, NotSaved: f.save()}
}

// Logging returns a report for Run that passes on each new trouble once.
func Logging(log func(string)) func(Troubles) {
	var said string
	return func(t Troubles) {
		var text string
		if err := errors.Join(t.Rejected, t.Unresolved, t.NotSaved); err != nil {
			text = err.Error()
		}
		if text != said && text != "" {
			log(text)
		}
		said = text
	}
}
