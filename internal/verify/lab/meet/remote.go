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
	patience     time.Duration
	http         *http.Client
}

// NewRemote returns the board at HOST:PORT. A call fails once the first host has been silent for patience.
func NewRemote(address, key string, patience time.Duration) *Remote {
	return &Remote{address, key, patience, &http.Client{Transport: &http.Transport{
		DialContext:           (&net.Dialer{Timeout: time.Second}).DialContext,
		ResponseHeaderTimeout: longPoll + 2*time.Second,
		MaxIdleConnsPerHost:   16,
	}}}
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
	resp, err := r.http.Do(req)
	if err != nil {
		return 0, nil, err
	}
	answer, err = io.ReadAll(io.LimitReader(resp.Body, maxNote))
	return resp.StatusCode, answer, errors.Join(err, resp.Body.Close())
}
