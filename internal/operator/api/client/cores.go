package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"baton/internal/base/fanout"
	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

// oneNodeLimit bounds a question that only one node can answer.
const oneNodeLimit = 2 * time.Second

// Ready asks one node, once, whether it is ready. The error says why not.
func (c *Client) Ready(ctx context.Context, node session.NodeID) error {
	return c.send(ctx, node, request{method: http.MethodGet, path: "/readyz"}, oneNodeLimit)
}

// Filled is Ready, but fails too while the node is copying subscribers' histories from its peers.
func (c *Client) Filled(ctx context.Context, node session.NodeID) error {
	var health event.Backfill
	err := c.send(ctx, node, request{method: http.MethodGet, path: "/readyz", answer: &health}, oneNodeLimit)
	if err == nil && health.CopiesHistories {
		return errors.New("it is still copying subscribers' histories")
	}
	return err
}

// WaitReady waits until a node has recovered, knows its leader and may forward.
func (c *Client) WaitReady(ctx context.Context, node session.NodeID) error {
	why := c.Ready(ctx, node)
	for why != nil {
		if sleep(ctx, 50*time.Millisecond) != nil {
			return fmt.Errorf("%s is not ready: %w", c.Topology().NodeName(node), why)
		}
		if err := c.Ready(ctx, node); err == nil || ctx.Err() == nil {
			why = err
		}
	}
	return nil
}

// readyNode returns a ground node that is ready.
func (c *Client) readyNode(ctx context.Context) (session.NodeID, error) {
	var why error
	for _, node := range c.candidates(0) {
		why = c.Ready(ctx, node)
		if why == nil {
			return node, nil
		}
	}
	return 0, fmt.Errorf("no ground node is ready; is the federation up? %w", why)
}

// ConsoleURL returns the address of a ready node's console, with a ticket for the client's token.
func (c *Client) ConsoleURL(ctx context.Context) (string, error) {
	node, err := c.readyNode(ctx)
	if err != nil {
		return "", err
	}
	var issued struct{ Ticket string }
	if err := c.send(ctx, node, request{method: http.MethodPost, path: "/console/tickets", answer: &issued}, oneNodeLimit); err != nil {
		return "", err
	}
	url, err := c.URL(node)
	return url + "/#ticket=" + issued.Ticket, err
}

// NodeStatus asks one node, once, for its own status.
func (c *Client) NodeStatus(ctx context.Context, node session.NodeID) (status admin.NodeStatus, err error) {
	err = c.send(ctx, node, request{method: http.MethodGet, path: "/v1/node" + c.statusQuery(), answer: &status}, oneNodeLimit)
	return status, err
}

func (c *Client) statusQuery() string {
	if c.Brief {
		return "?brief=true"
	}
	return ""
}

// NodeFile asks one node, once, for the text of the federation file that it goes by.
func (c *Client) NodeFile(ctx context.Context, node session.NodeID) (string, error) {
	var file model.NodeFile
	err := c.send(ctx, node, request{method: http.MethodGet, path: "/v1/node/file", answer: &file}, oneNodeLimit)
	return file.YAML, err
}

// LearnCredentials has an application's client take every revocation and renewal that a running ground node knows. It asks each once.
func (c *Client) LearnCredentials(ctx context.Context) {
	lists, _ := fanout.Try(c.candidates(0), func(node session.NodeID) (list model.Credentials, err error) { // one that is down has no say
		err = c.send(ctx, node, request{method: http.MethodGet, path: "/v1/node/credentials", answer: &list}, oneNodeLimit)
		return list, err
	})
	for _, list := range lists {
		c.SetTopology(c.Topology().WithSerials(list.Credentials))
	}
}

// OfferFile gives one node, once, a later revision of the federation file.
func (c *Client) OfferFile(ctx context.Context, node session.NodeID, file model.SignedFile) error {
	return c.send(ctx, node, request{method: http.MethodPut, path: "/v1/node/file", body: file}, oneNodeLimit)
}

// OfferTokens gives one node, once, a later revision of the tokens.
func (c *Client) OfferTokens(ctx context.Context, node session.NodeID, file model.SignedTokens) error {
	return c.send(ctx, node, request{method: http.MethodPut, path: "/v1/node/tokens", body: file}, oneNodeLimit)
}

// IsListed reports whether the client's token is in a list.
func (c *Client) IsListed(tokens *access.Tokens) bool {
	_, listed := tokens.Find(c.token)
	return listed
}

// OfferDocuments gives one node, once, documents that the authority has signed.
func (c *Client) OfferDocuments(ctx context.Context, node session.NodeID, documents ...signed.Document) error {
	return c.send(ctx, node, request{method: http.MethodPut, path: "/v1/node/documents", body: model.Documents{Documents: documents}}, oneNodeLimit)
}

// Publish commits a revision of the federation file.
func (c *Client) Publish(ctx context.Context, file signed.Document) error {
	return c.do(ctx, request{method: http.MethodPut, path: "/v1/node/file/publish", near: c.Topology().GroundShards[0], body: file})
}

// Tokens returns the text of the tokens that a ground node goes by.
func (c *Client) Tokens(ctx context.Context) (string, error) {
	var file model.NodeFile
	err := c.do(ctx, request{method: http.MethodGet, path: "/v1/tokens/backup", answer: &file})
	return file.YAML, err
}

// NodeTokens asks one node, once, for the tokens that it goes by.
func (c *Client) NodeTokens(ctx context.Context, node session.NodeID) (string, error) {
	var file model.NodeFile
	err := c.send(ctx, node, request{method: http.MethodGet, path: "/v1/tokens/backup", answer: &file}, oneNodeLimit)
	return file.YAML, err
}

// FileInForce returns the latest federation file that a running ground node goes by. It asks each once.
func (c *Client) FileInForce(ctx context.Context) (latest *federation.Topology, err error) {
	nodes := c.candidates(0)
	texts, _ := fanout.Try(nodes, func(node session.NodeID) (string, error) { return c.NodeFile(ctx, node) }) // one that is down has no say
	var credentials []federation.Credential
	for _, text := range slices.Compact(slices.DeleteFunc(texts, func(text string) bool { return text == "" })) {
		t, err := federation.Parse("the file in force", []byte(text))
		if err != nil {
			return nil, err
		}
		credentials = append(credentials, t.Credentials...)
		if latest == nil || t.Revision > latest.Revision {
			latest = t
		}
	}
	if latest == nil {
		return nil, errors.New("no ground node answers")
	}
	return latest.WithRevoked(credentials), nil // a revocation needs no revision, so any of them may be alone in having one
}

// LaterFile returns the file in force if that succeeds the client's own, and otherwise the client's own.
// It is for a command that must reach every node or shard, since another operator may have added some.
func (c *Client) LaterFile(ctx context.Context) *federation.Topology {
	own := c.Topology()
	inForce, err := c.FileInForce(ctx)
	if err != nil || inForce.Revision <= own.Revision {
		return own
	}
	later := inForce.WithRevoked(own.Credentials)
	if later.Succeeds(own) != nil {
		return own
	}
	return later
}

// Status returns the status of every shard's leader, as one ground node gathers it.
// One that hears too few is likely cut off itself. Every ground core is then asked, and the one that hears most is believed.
func (c *Client) Status(ctx context.Context) (model.Status, error) {
	first, err := c.statusNear(ctx, 0)
	if err != nil || 2*len(first.Leaders()) >= len(first.Shards) {
		return first, err
	}
	views := []model.Status{first}
	var asking sync.WaitGroup
	var mu sync.Mutex
	for _, shard := range c.Topology().GroundShards {
		if shard != c.Topology().FirstShard(shard.Core()) || first.Leaders()[shard] != nil {
			continue // a core that the first one hears is on its side
		}
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, secondOpinionLimit)
			defer cancel()
			if view, err := c.statusNear(ctx, shard); err == nil {
				mu.Lock()
				defer mu.Unlock()
				views = append(views, view)
			}
		})
	}
	asking.Wait()
	return slices.MaxFunc(views, func(a, b model.Status) int { return len(a.Leaders()) - len(b.Leaders()) }), nil
}

// secondOpinionLimit covers a node's wait for the shards that are silent, and the probes of two nodes that are.
const secondOpinionLimit = 4 * time.Second

func (c *Client) statusNear(ctx context.Context, near session.ShardID) (status model.Status, err error) {
	err = c.do(ctx, request{method: http.MethodGet, path: "/v1/status" + c.statusQuery(), near: near, answer: &status})
	return status, err
}

// Announce adds moves to the coverage plan of every shard of a core.
func (c *Client) Announce(ctx context.Context, core session.CoreID, moves []session.Move) error {
	var body model.Moves
	for _, m := range moves {
		to := c.Topology().Core(m.To)
		if to == nil {
			return fmt.Errorf("a move goes to core %d, which does not exist", m.To)
		}
		body.Moves = append(body.Moves, model.Move{
			Cells: m.Cells, To: to.Name, Opens: time.UnixMilli(m.OpensUnixMs), Closes: time.UnixMilli(m.ClosesUnixMs),
		})
	}
	return c.do(ctx, request{http.MethodPost, "/v1/cores/" + c.Topology().Core(core).Name + "/moves", c.Topology().FirstShard(core), body, nil})
}

// Drain makes a core send its phones away and take no more, or ends that.
func (c *Client) Drain(ctx context.Context, core session.CoreID, how model.Drain) error {
	return c.do(ctx, request{http.MethodPut, "/v1/cores/" + c.Topology().Core(core).Name + "/drain", c.Topology().FirstShard(core), how, nil})
}
