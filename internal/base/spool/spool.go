// Package spool writes a log in the background, so that no work waits for the log's reader or its disk.
package spool

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// maxLines is how many may wait. More are dropped, and counted.
	maxLines = 4096
	// flushPatience is how long Flush waits for a reader.
	flushPatience = time.Second
)

// Writer takes one line in each Write, and never blocks or fails. Any goroutine may call its methods.
type Writer struct {
	lines chan line
	lost  atomic.Int64
}

// line is text to write, or else a channel to close.
type line struct {
	text    []byte
	reached chan struct{}
}

// New returns a Writer to w, which lasts as long as the process. lostFormat is the line that says, by %d, how many were dropped.
func New(w io.Writer, lostFormat string) *Writer {
	s := &Writer{lines: make(chan line, maxLines)}
	go func() {
		for l := range s.lines {
			if l.reached != nil {
				close(l.reached)
				continue
			}
			// An error has nowhere to be told.
			_, _ = w.Write(l.text)
			if len(s.lines) == 0 && s.lost.Load() > 0 {
				_, _ = fmt.Fprintf(w, lostFormat, s.lost.Swap(0))
			}
		}
	}()
	return s
}

func (s *Writer) Write(text []byte) (int, error) {
	select {
	case s.lines <- line{text: bytes.Clone(text)}:
	default:
		s.lost.Add(1)
	}
	return len(text), nil
}

// Flush waits until the earlier lines have been written, or for a second.
func (s *Writer) Flush() {
	reached, patience := make(chan struct{}), time.After(flushPatience)
	select {
	case s.lines <- line{reached: reached}:
	case <-patience:
		return
	}
	select {
	case <-reached:
	case <-patience:
	}
}
