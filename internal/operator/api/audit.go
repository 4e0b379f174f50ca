package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"

	"baton/internal/base/durable"
	"baton/internal/operator/api/access"
)

const (
	auditFormat = 1
	// maxAuditedRequest is in characters. No request that can succeed is longer.
	maxAuditedRequest = 300
	// maxMissedLines wait for each file. Any beyond them were not confirmed either.
	maxMissedLines = 1024
)

// auditLog is a node's record of the changes that were asked of it, and of the attempts by too low a role. A request
// is on disk before it is carried out, and refused if it cannot be written. A change's outcome is on disk before it is confirmed.
// Each role has files of its own, so that none can push another's history out.
type auditLog struct {
	log      *slog.Logger
	limit    time.Duration // for a line to reach the disk
	failures atomic.Uint64
	files    map[access.Role]*auditFile

	mu     sync.Mutex
	missed map[access.Role][]missedLine // of each file that is failing: its first, and the outcomes of requests that were under way
}

// missedLine is a line that could not be written. It has its request's answer.
type missedLine struct {
	line  auditLine
	cause error
}

// auditLine is a request, or with a Status its answer. The two share an ID.
type auditLine struct {
	Format  int       `json:"format"`
	Time    time.Time `json:"time"`
	ID      string    `json:"id"`
	Token   string    `json:"token"`
	From    string    `json:"from"`
	Request string    `json:"request"`
	Status  int       `json:"status,omitempty"`
	Detail  any       `json:"detail,omitempty"`
}

type auditKey struct{}

func newAuditLog(dataDir string, log *slog.Logger) *auditLog {
	a := &auditLog{log: log, limit: callLimit, files: map[access.Role]*auditFile{}, missed: map[access.Role][]missedLine{}}
	for _, role := range access.Roles {
		name := string(role)
		if role == access.Admin {
			name = "audit"
		}
		a.files[role] = &auditFile{
			file:    &lumberjack.Logger{Filename: filepath.Join(dataDir, "audit", name+".jsonl"), MaxSize: 100, MaxBackups: 10},
			waiting: make(chan auditWrite), writing: make(chan struct{}, 1),
		}
	}
	return a
}

func newAuditLine(r *http.Request, token access.Token) *auditLine {
	request := fmt.Sprintf("%.*s", maxAuditedRequest, r.Method+" "+r.URL.Path)
	return &auditLine{Format: auditFormat, ID: rand.Text()[:12], Token: token.Name, From: r.RemoteAddr, Request: request}
}

func (a *auditLog) around(w http.ResponseWriter, r *http.Request, token access.Token, next http.HandlerFunc) {
	line := newAuditLine(r, token)
	if !a.write(token.Role, line, true) {
		refuse(w, http.StatusServiceUnavailable, "this node cannot write its audit log, so it changes nothing; use another")
		return
	}
	answer := &auditedAnswer{ResponseWriter: w, record: func(status int) bool {
		line.Status = status
		confirms := r.Method != http.MethodGet && status < http.StatusBadRequest
		return a.write(token.Role, line, confirms) || !confirms
	}}
	next(answer, r.WithContext(context.WithValue(r.Context(), auditKey{}, line)))
	answer.WriteHeader(http.StatusOK)
}

// auditedAnswer holds an answer back until its status is recorded. If that fails, it says that the outcome is unknown.
type auditedAnswer struct {
	http.ResponseWriter
	record          func(status int) bool
	begun, withheld bool
}

func (w *auditedAnswer) WriteHeader(status int) {
	if w.begun {
		return
	}
	w.begun, w.withheld = true, !w.record(status)
	if !w.withheld {
		w.ResponseWriter.WriteHeader(status)
		return
	}
	w.Header().Del("ETag")
	refuse(w.ResponseWriter, http.StatusServiceUnavailable, "this node cannot write its audit log, so it does not confirm the change, which may have been made; repeat it at another")
}

func (w *auditedAnswer) Write(body []byte) (int, error) {
	if w.WriteHeader(http.StatusOK); w.withheld {
		return len(body), nil
	}
	return w.ResponseWriter.Write(body)
}

// Unwrap lets an http.ResponseController set deadlines.
func (w *auditedAnswer) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (a *auditLog) write(role access.Role, line *auditLine, synced bool) (ok bool) {
	line.Time = time.Now().UTC()
	err := a.append(role, line, synced)
	if err == nil {
		return true
	}
	a.failures.Add(1)
	a.log.Error("cannot write the audit log", "error", err)
	missed := missedLine{*line, err}
	missed.line.Status = cmp.Or(line.Status, http.StatusServiceUnavailable)
	a.mu.Lock()
	defer a.mu.Unlock()
	if waiting := len(a.missed[role]); waiting == 0 || line.Status != 0 && line.Detail != nil && waiting < maxMissedLines {
		a.missed[role] = append(a.missed[role], missed)
	}
	return false
}

func (a *auditLog) append(role access.Role, line *auditLine, synced bool) error {
	text, err := json.Marshal(line)
	if err != nil {
		return err
	}
	return a.files[role].append(auditWrite{append(text, '\n'), synced, make(chan error, 1)}, a.limit)
}

// retry writes the missed lines again, and says why the node refuses changes, or returns nil.
// Clients leave a node that has refused them, so no request may come to show that its disk is mended.
func (a *auditLog) retry() error {
	for _, role := range access.Roles {
		a.mu.Lock()
		lines := a.missed[role]
		a.mu.Unlock()
		for _, missed := range lines {
			if a.append(role, &missed.line, true) != nil {
				return fmt.Errorf("it cannot write its audit log, so its API refuses changes: %w", missed.cause)
			}
			a.mu.Lock()
			a.missed[role] = a.missed[role][1:]
			a.mu.Unlock()
		}
	}
	return nil
}

// watch reports the outcome of a retry every second, until ctx ends.
func (a *auditLog) watch(ctx context.Context, report func(error)) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			report(a.retry())
		}
	}
}

// close leaves alone a file whose disk is busy, since that may hang.
func (a *auditLog) close() (err error) {
	for _, f := range a.files {
		select {
		case f.writing <- struct{}{}:
			err = errors.Join(err, f.file.Close())
			<-f.writing
		default:
		}
	}
	return err
}

// audit says what an audited request was about. The detail must hold no keys.
func audit(ctx context.Context, detail any) { ctx.Value(auditKey{}).(*auditLine).Detail = detail }

// auditFile is written by one goroutine at a time, which takes along the lines that are waiting and syncs once for all.
// So a disk that hangs holds up only that goroutine.
type auditFile struct {
	waiting chan auditWrite
	writing chan struct{} // has room for one; guards the rest
	file    *lumberjack.Logger
	left    fs.FileInfo // the file as the last line left it
	torn    bool        // a write that failed has left part of a line
}

type auditWrite struct {
	text []byte
	sync bool
	done chan error
}

var errAuditSlow = errors.New("the disk does not answer")

func (f *auditFile) append(w auditWrite, limit time.Duration) error {
	late := time.After(limit)
	select {
	case f.waiting <- w:
	case f.writing <- struct{}{}:
		go f.writeBatch(w)
	case <-late:
		return errAuditSlow
	}
	select {
	case err := <-w.done:
		return err
	case <-late:
		return errAuditSlow
	}
}

func (f *auditFile) writeBatch(first auditWrite) {
	batch := []auditWrite{first}
	for more := true; more; {
		select {
		case w := <-f.waiting:
			batch = append(batch, w)
		default:
			more = false
		}
	}
	var text []byte
	sync := false
	for _, w := range batch {
		text, sync = append(text, w.text...), sync || w.sync
	}
	err := f.write(text, sync)
	<-f.writing
	for _, w := range batch {
		w.done <- err
	}
}

// write opens the log again if somebody has moved, removed or emptied it since the last line.
func (f *auditFile) write(text []byte, sync bool) error {
	path, before := f.file.Filename, f.left
	found, err := os.Stat(path)
	if err != nil || !os.SameFile(found, before) || found.Size() != before.Size() {
		if err := errors.Join(f.file.Close(), durable.MkdirAll(filepath.Dir(path), 0o755)); err != nil {
			return err
		}
	}
	if f.torn {
		text = append([]byte{'\n'}, text...)
	}
	written, err := f.file.Write(text)
	if written > 0 {
		f.torn = text[written-1] != '\n'
	}
	if err != nil {
		return err
	}
	f.left, err = os.Stat(path)
	if err == nil && !os.SameFile(f.left, before) {
		err = durable.Sync(filepath.Dir(path))
	}
	if err == nil && sync {
		err = durable.Sync(path)
	}
	return err
}
