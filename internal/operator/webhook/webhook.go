// Package webhook sends the homes' notices to a URL, signed as the Standard Webhooks specification says.
// A home drops a notice only once the receiver has taken it, so each arrives at least once, and always under one id.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"baton/internal/operator/api/model"
)

const (
	leastKeyBytes = 24
	// Each home has up to postsAtOnce requests under way, and each may take postLimit.
	postsAtOnce = 8
	postLimit   = 15 * time.Second
	longestWait = 2 * time.Minute
	// longestRetryAfter keeps one wrong header from silencing the job for good.
	longestRetryAfter = 24 * time.Hour
	answerBytes       = 64 << 10
)

// Sender posts to one receiver.
type Sender struct {
	// Drop, unless it is nil, is given each notice that the receiver refuses. If it returns nil, that notice is given up for good.
	Drop func(n *model.Notice, why error) error

	refused   map[string]refusal // in the last round, by id
	longLimit atomic.Pointer[slowDown]
	url       string
	key       []byte
	client    *http.Client
}

// NewSender takes a secret in base64, with or without whsec_ before it.
func NewSender(to, secret string) (*Sender, error) {
	if parsed, err := url.Parse(to); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("the receiver's URL must begin with https:// or http://")
	}
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(secret), "whsec_"))
	if err != nil || len(key) < leastKeyBytes {
		return nil, fmt.Errorf("the secret must be %d bytes or more in base64, as from `openssl rand -base64 32`", leastKeyBytes)
	}
	return &Sender{url: to, key: key, client: &http.Client{
		Timeout:   postLimit,
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: 32 * postsAtOnce, IdleConnTimeout: time.Minute},
		// A redirect would be followed with a GET, whose success would pass for the notice's.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// refusal is a 4xx: the receiver has looked at a notice, and will not have it.
type refusal struct {
	error
	at time.Time
}

// slowDown is a 429, with the end of the wait that the receiver asks for.
type slowDown struct {
	error
	until time.Time
}

// postInTurn is post that waits out a rate limit, for up to longestWait. A longer one fails every post until it ends.
func (s *Sender) postInTurn(ctx context.Context, n *model.Notice) error {
	for began := time.Now(); ; {
		if limit := s.longLimit.Load(); limit != nil && time.Now().Before(limit.until) {
			return limit.error
		}
		err := s.post(ctx, n)
		limit, limited := errors.AsType[slowDown](err)
		if !limited {
			return err
		}
		if limit.until.Sub(began) > longestWait {
			s.longLimit.Store(&limit)
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(time.Until(limit.until)):
		}
	}
}

// retryAfter reads seconds or a date (RFC 9110 10.2.3).
func retryAfter(header string) time.Duration {
	seconds, _ := strconv.ParseUint(header, 10, 32) // zero if it is neither
	wait := time.Duration(seconds) * time.Second
	if date, err := http.ParseTime(header); err == nil {
		wait = time.Until(date)
	}
	return min(max(wait, time.Second), longestRetryAfter)
}

// verdict returns nil if the receiver has taken the notice.
func verdict(n *model.Notice, answer *http.Response) error {
	err := fmt.Errorf("the receiver answered notice %s with %s", n.ID, answer.Status)
	switch status := answer.StatusCode; {
	case status/100 == 2:
		return nil
	case status == http.StatusTooManyRequests:
		return slowDown{err, time.Now().Add(retryAfter(answer.Header.Get("Retry-After")))}
	case status/100 == 4 && status != http.StatusRequestTimeout:
		return refusal{err, time.Now()}
	}
	return err
}

func (s *Sender) post(ctx context.Context, n *model.Notice) error {
	body, err := json.Marshal(n)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	now, mac := fmt.Sprint(time.Now().Unix()), hmac.New(sha256.New, s.key)
	mac.Write(fmt.Appendf(nil, "%s.%s.%s", n.ID, now, body))
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", n.ID)
	request.Header.Set("Webhook-Timestamp", now)
	request.Header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	answer, err := s.client.Do(request)
	if err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, io.LimitReader(answer.Body, answerBytes)) // only so that the connection can be used again
	return errors.Join(verdict(n, answer), answer.Body.Close())
}
