package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
)

const (
	attemptLimit = 30 * time.Second       // for one request to one node that is alive
	probeEvery   = 200 * time.Millisecond // while an answer is awaited
	probeLimit   = 500 * time.Millisecond // for a probe on the first lap; it grows with each
	shunFor      = 5 * time.Second        // a node that failed goes last for this long
	lapPause     = 200 * time.Millisecond
	silentNodes  = 2 // once so many of a core have not answered, its others go last
)

// request is one call. Its body and answer are compact if they are wire.Coders, and else JSON.
type request struct {
	method, path string
	near         session.ShardID // its nodes are tried first; may be zero
	body, answer any
}

// repeatKey is the context key of a request's identity.
type repeatKey struct{}

// identity lets a shard recognise the attempts at one request, so that it makes the change once.
type identity struct {
	name      string
	firstSent time.Time
}

// mark puts the identity on an attempt.
func (id *identity) mark(header http.Header) {
	header.Set(model.RepeatHeader, id.name)
	now := time.Now()
	if id.firstSent.IsZero() {
		id.firstSent = now
	}
	header.Set(model.AgeHeader, fmt.Sprint(now.Sub(id.firstSent).Milliseconds()))
}

// do repeats a request, node after node, until one answers or patience ends.
func (c *Client) do(ctx context.Context, r request) error { return c.doPart(ctx, r, nil) }

// doPart is do for a request that is part of an import, if whole is not nil.
func (c *Client) doPart(ctx context.Context, r request, whole *headway) error {
	giveUp, down := time.Now().Add(c.Patience), true
	tired := func(why error) bool { return time.Now().After(giveUp) && !whole.worthWaiting(why, c.Slowed) }
	ctx = context.WithValue(ctx, repeatKey{}, &identity{name: rand.Text()})
	var answered error   // a node's own word says more than a refused connection
	var lostAt time.Time // when the last attempt ended that may yet be carried out
	for lap := 1; ; lap++ {
		last := errors.New("every one is revoked")
		// A core that is cut off takes seconds to say so, at each of its nodes. So a lap has one 503 from each at most.
		unable, silent := map[session.CoreID]bool{}, map[session.CoreID]int{}
		nodes := c.candidates(r.near)
		for i := range nodes {
			node := nodes[i]
			if unable[node.Core()] {
				continue
			}
			// A node at a site that is cut off is alive, and would hold the request for seconds. So the first
			// is left as soon as it is not ready. The rest are not, or a stalled federation could not be asked why.
			probe := "/healthz"
			if lap == 1 && i == 0 {
				probe = "/readyz"
			}
			began := time.Now()
			last = c.attempt(ctx, node, r, probe, time.Duration(lap)*probeLimit)
			down = down && errors.Is(last, syscall.ECONNREFUSED)
			refusal, isAnswer := errors.AsType[*Error](last)
			whole.note(refusal, last)
			if isAnswer && refusal.UncheckedSenders() != nil {
				refusal.inDoubt = !lostAt.IsZero() && (refusal.behind || !c.outlasts(r, began.Sub(lostAt)))
			} else if !errors.Is(last, syscall.ECONNREFUSED) {
				lostAt = time.Now()
			}
			switch {
			case last == nil || ctx.Err() != nil:
				return last
			case !isAnswer:
				c.shun(node)
				if !errors.Is(last, syscall.ECONNREFUSED) { // that costs no time
					silent[node.Core()]++
				}
				slices.SortStableFunc(nodes[i+1:], func(a, b session.NodeID) int { return silent[a.Core()]/silentNodes - silent[b.Core()]/silentNodes })
			case refusal.behind && refusal.Status == http.StatusNotFound && strings.Contains(r.path, c.Topology().ShardName(r.near)):
				answered = last // the node may have yet to learn that the shard is a home
			case refusal.Status != http.StatusServiceUnavailable && refusal.Status != http.StatusTooManyRequests, refusal.UncheckedSenders() != nil:
				return last
			case refusal.Status == http.StatusServiceUnavailable:
				answered, unable[node.Core()] = last, true
				c.shun(node)
				c.shunCore(node.Core())
			default:
				answered = last
			}
		}
		if answered != nil && tired(answered) {
			return answered
		}
		if answered == nil && tired(last) || down && c.FailIfDown && time.Duration(lap)*lapPause > time.Second {
			return fmt.Errorf("no ground node answers; is the federation up? %w", last)
		}
		if err := sleep(ctx, lapPause); err != nil {
			return errors.Join(err, last)
		}
	}
}

// outlasts reports whether, so long after an attempt, a node can say for good whether that was carried out.
func (c *Client) outlasts(r request, since time.Duration) bool {
	body, _ := json.Marshal(r.body) // it has been sent
	return since > model.ChangeLimit(int64(len(body)))
}

// candidates lists the ground nodes: the shard's own first, then its core's, and last those that failed lately, or whose core did.
func (c *Client) candidates(near session.ShardID) []session.NodeID {
	var nodes []session.NodeID
	for _, s := range c.Topology().GroundShards {
		for r := range c.Topology().Replicas(s) {
			nodes = append(nodes, s.Node(r))
		}
	}
	nodes = slices.DeleteFunc(nodes, c.revoked)
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	rank := func(n session.NodeID) int {
		switch {
		case now.Sub(c.failed[n]) < shunFor:
			return 4
		case now.Sub(c.unable[n.Core()]) < shunFor:
			return 3
		case n.Shard() == near, near == 0 && n == c.first:
			return 0
		case n.Core() == near.Core():
			return 1
		}
		return 2
	}
	slices.SortStableFunc(nodes, func(a, b session.NodeID) int { return rank(a) - rank(b) })
	return nodes
}

func (c *Client) revoked(node session.NodeID) bool {
	return c.Topology().Revoked(node) || slices.Contains(c.Revoking, node)
}

func (c *Client) prefer(node session.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.first = node
}

func (c *Client) shun(node session.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failed[node] = time.Now()
}

func (c *Client) shunCore(core session.CoreID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unable[core] = time.Now()
}

// attempt sends a request to one node. A paused node still accepts connections,
// so while the answer is awaited the node is probed, and left if the probe fails.
func (c *Client) attempt(ctx context.Context, node session.NodeID, r request, probe string, probeLimit time.Duration) error {
	ctx, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	go func() {
		for sleep(ctx, probeEvery) == nil {
			if err := c.send(ctx, node, request{method: http.MethodGet, path: probe}, probeLimit); err != nil {
				leave(errors.New("it does not answer"))
			}
		}
	}()
	return c.send(ctx, node, r, attemptLimit)
}

func (c *Client) send(ctx context.Context, node session.NodeID, r request, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	req, err := c.build(ctx, node, r)
	if err != nil {
		return err
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Topology().NodeName(node), err)
	}
	body, err := io.ReadAll(resp.Body)
	if err := errors.Join(err, resp.Body.Close()); err != nil {
		return fmt.Errorf("%s: %w", c.Topology().NodeName(node), err)
	}
	if other := resp.Header.Get(model.NodeHeader); other != "" && other != c.Topology().NodeName(node) && ctx.Value(repeatKey{}) == nil { // do takes any node's answer
		return fmt.Errorf("%s is out of reach: from here, %s answers at its `api`", c.Topology().NodeName(node), other)
	}
	if resp.StatusCode >= http.StatusMultipleChoices {
		refusal := &Error{}
		if json.Unmarshal(body, refusal) != nil {
			refusal.Detail = string(bytes.TrimSpace(body))
		}
		revision, unstated := strconv.ParseUint(resp.Header.Get(model.RevisionHeader), 10, 64)
		refusal.Status, refusal.behind = resp.StatusCode, unstated == nil && revision < c.Topology().Revision
		return refusal
	}
	switch answer := r.answer.(type) {
	case *http.Header:
		*answer = resp.Header
		return nil
	case nil:
		return nil
	case wire.Coder:
		return model.Decode(body, answer)
	default:
		return json.Unmarshal(body, answer)
	}
}

func (c *Client) build(ctx context.Context, node session.NodeID, r request) (*http.Request, error) {
	if c.revoked(node) {
		return nil, fmt.Errorf("%s is revoked", c.Topology().NodeName(node))
	}
	base, err := c.URL(node)
	if err != nil {
		return nil, err
	}
	var body []byte
	contentType := "application/json"
	if compact, ok := r.body.(wire.Coder); ok {
		body, contentType = model.Encode(compact), model.CompactType
	} else if r.body != nil {
		body, err = json.Marshal(r.body)
		if err != nil {
			return nil, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, r.method, base+r.path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	token := c.token
	if !c.Topology().Is(node.Core(), federation.Ground) {
		token = access.Pass(token, c.Topology().NodeName(node)) // a plane is never shown a token
	}
	req.Header.Set("Authorization", "Bearer "+token)
	id, identified := ctx.Value(repeatKey{}).(*identity)
	if identified && r.method != http.MethodGet {
		id.mark(req.Header)
	}
	if body != nil {
		req.Header.Set("Content-Type", contentType)
		// A paused node never asks for the body, so it cannot wake up and make
		// a change that a later one has since undone.
		req.Header.Set("Expect", "100-continue")
	}
	return req, nil
}

// URL returns the scheme and address of a node's API.
func (c *Client) URL(node session.NodeID) (string, error) {
	listed := c.Topology().Node(node)
	if listed == nil { // a revision may have removed it since the caller looked
		return "", fmt.Errorf("the federation has no node %v", node)
	}
	endpoint, err := federation.ParseEndpoint(listed.API)
	return endpoint.URL(), err
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
