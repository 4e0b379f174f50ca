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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
)

const (
	leastKeyBytes = 24
	// Each home has up to postsAtOnce requests under way, and each may take postLimit.
	postsAtOnce = 8
	postLimit   = 15 * time.Second
	answerBytes = 64 << 10
)

// Sender posts to one receiver.
type Sender struct {
	url    string
	key    []byte
	client *http.Client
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

// Deliver sends all that wait, and returns how many it has. A home that is out of reach does not stop the others.
func (s *Sender) Deliver(ctx context.Context, c *client.Client) (uint64, error) {
	var sent atomic.Uint64
	var group sync.WaitGroup
	homes := c.Topology().Homes
	failures := make([]error, len(homes))
	for i, home := range homes {
		group.Go(func() { failures[i] = s.deliverFrom(ctx, c, home, &sent) })
	}
	group.Wait()
	return sent.Load(), errors.Join(failures...)
}

func (s *Sender) deliverFrom(ctx context.Context, c *client.Client, home session.ShardID, sent *atomic.Uint64) error {
	for {
		page, err := c.Notices(ctx, home)
		if err != nil || len(page.Notices) == 0 {
			return err
		}
		posts, posting := errgroup.WithContext(ctx)
		posts.SetLimit(postsAtOnce)
		for i := range page.Notices {
			posts.Go(func() error { return s.post(posting, &page.Notices[i]) })
		}
		if err := posts.Wait(); err != nil {
			return err
		}
		if err := c.CommitNotices(ctx, home, page.Next); err != nil {
			return err
		}
		sent.Add(uint64(len(page.Notices)))
	}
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
	if answer.StatusCode/100 != 2 {
		err = fmt.Errorf("the receiver answered notice %s with %s", n.ID, answer.Status)
	}
	return errors.Join(err, answer.Body.Close())
}
