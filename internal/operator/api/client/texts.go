package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func (c *Client) ofApplication(ctx context.Context, method, name, rest string, body, answer any) error {
	return c.do(ctx, request{method, "/v1/applications/" + url.PathEscape(name) + rest, c.Topology().Homes[0], body, answer})
}

// Applications lists those that send and receive texts.
func (c *Client) Applications(ctx context.Context) ([]model.Application, error) {
	var all model.Applications
	err := c.do(ctx, request{http.MethodGet, "/v1/applications", c.Topology().Homes[0], nil, &all})
	return all.Applications, err
}

// PutApplication creates one, or replaces its numbers.
func (c *Client) PutApplication(ctx context.Context, name string, numbers []string) error {
	return c.ofApplication(ctx, http.MethodPut, name, "", model.ApplicationTerms{Numbers: numbers}, nil)
}

// DeleteApplication also fails the texts in its inbox.
func (c *Client) DeleteApplication(ctx context.Context, name string) error {
	return c.ofApplication(ctx, http.MethodDelete, name, "", nil, nil)
}

// SendTexts saves all the texts or none, and returns their ids.
func (c *Client) SendTexts(ctx context.Context, application string, texts []model.Text) ([]string, error) {
	var saved model.TextIDs
	err := c.ofApplication(ctx, http.MethodPost, application, "/texts", model.Texts{Texts: texts}, &saved)
	return saved.IDs, err
}

// UncheckedSenders returns the numbers for whose sake SendTexts has saved nothing for now: a subscriber of a silent home may have one.
func (e *Error) UncheckedSenders() (numbers []string) {
	for _, detail := range e.Errors {
		if detail.Location == model.UncheckedSender && !e.inDoubt {
			numbers = append(numbers, detail.Message)
		}
	}
	return numbers
}

// Inbox returns an application's letters after a number, which may be empty. It waits so long for the first.
func (c *Client) Inbox(ctx context.Context, application, after string, limit int, wait time.Duration) ([]model.Letter, error) {
	var inbox model.Inbox
	query := fmt.Sprintf("/inbox?after=%s&limit=%d&wait_seconds=%d", cmp.Or(after, "0"), limit, wait/time.Second)
	err := c.ofApplication(ctx, http.MethodGet, application, query, nil, &inbox)
	return inbox.Letters, err
}

// TakeLetters drops an application's letters up to that one, and any others that are named.
func (c *Client) TakeLetters(ctx context.Context, application, through string, also ...string) error {
	return c.ofApplication(ctx, http.MethodPut, application, "/inbox/taken", model.Taken{Through: through, Also: also}, nil)
}

// RejectLetters drops letters that an application refuses for good, and has their senders told.
func (c *Client) RejectLetters(ctx context.Context, application string, numbers ...string) error {
	return c.ofApplication(ctx, http.MethodPut, application, "/inbox/rejected", model.Rejected{Numbers: numbers}, nil)
}

// Mailbox counts what waits for a subscriber.
func (c *Client) Mailbox(ctx context.Context, imsi session.IMSI) (box model.Mailbox, err error) {
	err = c.do(ctx, request{http.MethodGet, "/v1/subscribers/" + imsi.String() + "/mailbox", 0, nil, &box})
	return box, err
}

// ScanTexts calls each with every sealed page of one stage of a home's texts.
func (c *Client) ScanTexts(ctx context.Context, shard session.ShardID, stage admin.TextStage, each func(sealed []byte) error) error {
	for next := (&admin.SaveTexts{Stage: stage}); next != nil; {
		var page model.TextPage
		if err := c.do(ctx, request{http.MethodPost, c.homePath(shard) + "/texts", shard, next, &page}); err != nil {
			return err
		}
		if err := each(page.Sealed); err != nil {
			return err
		}
		next = page.Next
	}
	return nil
}

// LoadTexts gives the closed homes such a page.
func (c *Client) LoadTexts(ctx context.Context, sealed []byte, lostSeconds uint64) error {
	return c.do(ctx, request{http.MethodPost, "/v1/compact/texts", 0, model.TextPage{Sealed: sealed, LostSeconds: lostSeconds}, nil})
}
