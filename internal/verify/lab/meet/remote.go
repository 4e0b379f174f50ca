package meet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"baton/internal/base/mono"
)

// Remote is the board as the other hosts reach it. It rides out partitions by asking again.
type Remote struct {
	address, key string
	name         string // the board's
	patience     time.Duration
}

var client = &http.Client{Transport: &http.Transport{
	DialContext:           (&net.Dialer{Timeout: time.Second}).DialContext,
	ResponseHeaderTimeout: longPoll + 2*time.Second,
	MaxIdleConnsPerHost:   16,
}}

// Join waits for a board at HOST:PORT that takes hosts. It fails, as later calls do, once the first host has been silent for patience.
func Join(ctx context.Context, address, key string, patience time.Duration) (*Remote, error) {
	r := &Remote{address: address, key: key, patience: patience}
	name, err := r.call(ctx, http.MethodGet, "join", nil)
	r.name = string(name)
	return r, err
}

// Deliver posts something once, to a handler behind Guard.
func Deliver(ctx context.Context, address, key string, body []byte) error {
	r := Remote{address: address, key: key}
	status, answer, err := r.try(ctx, http.MethodPost, "", body)
	if err == nil && status != http.StatusOK {
		return fmt.Errorf("%s refuses: %s", address, bytes.TrimSpace(answer))
	}
	return err
}

// Put implements Board.
func (r *Remote) Put(ctx context.Context, name string, note []byte) error {
	_, err := r.call(ctx, http.MethodPut, "notes/"+name, note)
	return err
}

// Get implements Board.
func (r *Remote) Get(ctx context.Context, name string, wait bool) ([]byte, error) {
	if wait {
		name += "?wait"
	}
	for {
		note, err := r.call(ctx, http.MethodGet, "notes/"+name, nil)
		if len(note) > 0 {
			return note, nil
		}
		if err != nil || !wait {
			return nil, err
		}
	}
}

// Ahead implements Board. It trusts the quickest of several round trips.
func (r *Remote) Ahead(ctx context.Context) (ahead time.Duration, err error) {
	quickest := time.Duration(mono.Never)
	for range 8 {
		sent := mono.Now()
		text, err := r.call(ctx, http.MethodGet, "clock", nil)
		if err != nil {
			return 0, err
		}
		took := mono.Now().Sub(sent)
		theirs, err := strconv.ParseInt(string(text), 10, 64)
		if err != nil {
			return 0, fmt.Errorf("the first host's clock: %w", err)
		}
		if took < quickest {
			quickest, ahead = took, sent.Add(took/2).Sub(mono.Time(theirs))
		}
	}
	return ahead, nil
}

func (r *Remote) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	for giveUp := time.Now().Add(r.patience); ; {
		status, answer, err := r.try(ctx, method, path, body)
		if status == http.StatusServiceUnavailable {
			err = errors.New(string(bytes.TrimSpace(answer)))
		}
		switch {
		case err == nil && status == http.StatusOK:
			return answer, nil
		case err == nil:
			return nil, fmt.Errorf("the first host, %s, refuses: %s", r.address, bytes.TrimSpace(answer))
		case time.Now().After(giveUp):
			return nil, fmt.Errorf("the first host has not answered for %v: %w", r.patience, err)
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(200 * time.Millisecond):
		}
	}
}

func (r *Remote) try(ctx context.Context, method, path string, body []byte) (status int, answer []byte, err error) {
	req, err := http.NewRequestWithContext(ctx, method, "http://"+r.address+pathPrefix+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	req.Header.Set("Authorization", "Bearer "+r.key)
	req.Header.Set(runHeader, r.name)
	resp, err := client.Do(req)
	if err != nil {
		return 0, nil, err
	}
	answer, err = io.ReadAll(io.LimitReader(resp.Body, maxNote))
	return resp.StatusCode, answer, errors.Join(err, resp.Body.Close())
}
