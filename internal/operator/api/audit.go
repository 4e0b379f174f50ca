package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/felixge/httpsnoop"
	"gopkg.in/natefinch/lumberjack.v2"

	"baton/internal/operator/api/access"
)

const auditFormat = 1

// auditLog is a node's record of the changes that were asked of it. A request
// is written before it is carried out, and refused if it cannot be written.
type auditLog struct {
	log      *slog.Logger
	failures atomic.Uint64

	mu   sync.Mutex
	file *lumberjack.Logger
	left fs.FileInfo // the file as the last line left it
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
	return &auditLog{log: log, file: &lumberjack.Logger{Filename: filepath.Join(dataDir, "audit", "audit.jsonl"), MaxSize: 100, MaxBackups: 10}}
}

func (a *auditLog) around(w http.ResponseWriter, r *http.Request, token access.Token, next http.HandlerFunc) {
	line := &auditLine{Format: auditFormat, ID: rand.Text()[:12], Token: token.Name, From: r.RemoteAddr, Request: r.Method + " " + r.URL.Path}
	if !a.write(line) {
		refuse(w, http.StatusServiceUnavailable, "this node cannot write its audit log, so it changes nothing; use another")
		return
	}
	line.Status = httpsnoop.CaptureMetrics(next, w, r.WithContext(context.WithValue(r.Context(), auditKey{}, line))).Code
	a.write(line)
}

func (a *auditLog) write(line *auditLine) (ok bool) {
	line.Time = time.Now().UTC()
	if err := a.append(line); err != nil {
		a.failures.Add(1)
		a.log.Error("cannot write the audit log", "error", err)
		return false
	}
	return true
}

// append opens the log again if somebody has moved, removed or emptied it since the last line.
func (a *auditLog) append(line *auditLine) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	found, err := os.Stat(a.file.Filename)
	if err != nil || !os.SameFile(found, a.left) || found.Size() != a.left.Size() {
		if err := a.file.Close(); err != nil {
			return err
		}
	}
	if err := json.NewEncoder(a.file).Encode(line); err != nil {
		return err
	}
	a.left, err = os.Stat(a.file.Filename)
	return err
}

func (a *auditLog) close() error { return a.file.Close() }

// audit says what an audited request was about. The detail must hold no keys.
func audit(ctx context.Context, detail any) { ctx.Value(auditKey{}).(*auditLine).Detail = detail }
