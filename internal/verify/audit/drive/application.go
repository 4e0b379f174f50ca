package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/texts/text"
	"baton/internal/verify/audit/record"
)

const (
	applicationName  = "audit"
	applicationPause = 300 * time.Millisecond
	inboxPage        = 500
)

// application is a program outside the federation that trades texts with the phones. One that is nil does nothing.
type application struct {
	*run
	own     *client.Client    // with its token
	serials map[string]uint64 // of its texts, by the ids that they were given
}

func (r *run) newApplication(ctx context.Context) (a *application, err error) {
	if r.TextEvery == 0 {
		return a, nil
	}
	if err := r.api.PutApplication(ctx, applicationName, []string{string(numberOf(record.Application))}); err != nil {
		return nil, err
	}
	token, err := exec.CommandContext(ctx, "baton", "token", "create", applicationName, "--role", "texts", "--dir", r.Dir).Output()
	if err != nil {
		return nil, err
	}
	a = &application{run: r, serials: map[string]uint64{}}
	if a.own, err = client.OpenAs(r.Dir, strings.TrimSpace(string(token))); err != nil {
		return nil, err
	}
	a.own.Patience = r.api.Patience
	return a, nil
}

// play sends and reads in turn, until the phones are quiet and its inbox is empty.
func (a *application) play(ctx context.Context, quiet *atomic.Bool) error {
	if a == nil {
		return nil
	}
	defer a.own.Close()
	random := rand.New(rand.NewPCG(a.Seed, 3001))
	for {
		last := quiet.Load()
		a.own.SetTopology(a.api.Topology())
		if a.working() {
			if err := a.send(ctx, random.IntN(a.Phones)); err != nil {
				return fmt.Errorf("sending an application's texts: %w", err)
			}
		}
		taken, err := a.take(ctx)
		if err != nil {
			return fmt.Errorf("reading an application's inbox: %w", err)
		}
		if taken < inboxPage && (last || !pause(ctx, applicationPause)) {
			return ctx.Err()
		}
	}
}

func (a *application) send(ctx context.Context, to int) error {
	var texts []model.Text
	var serials []uint64
	for range burst {
		body, sent := a.compose(record.Application, to)
		texts = append(texts, model.Text{To: "+" + string(numberOf(to)), Text: body, Report: sent.Report})
		serials = append(serials, sent.Position)
		a.log.Add(sent)
	}
	ids, err := a.own.SendTexts(ctx, applicationName, texts)
	for n, id := range ids {
		a.serials[id] = serials[n]
		a.log.Add(record.Event{Kind: record.TextSaved, At: a.clock(), Phone: record.Application, Position: serials[n]})
	}
	return err
}

// take reads the inbox from its start, so that a letter which comes back after it was taken is seen twice.
func (a *application) take(ctx context.Context) (taken int, err error) {
	letters, err := a.own.Inbox(ctx, applicationName, "", inboxPage, 0)
	if len(letters) == 0 {
		return 0, err
	}
	for _, l := range letters {
		e := reading(text.Address(strings.TrimPrefix(l.From, "+")), l.Text)
		if l.Report != nil {
			e = record.Event{Kind: record.TextReport, Position: a.serials[strings.Join(l.Report.IDs, " ")], Text: l.Report.Outcome}
		}
		e.At, e.Phone = a.clock(), record.Application
		a.log.Add(e)
	}
	return len(letters), a.own.TakeLetters(ctx, applicationName, letters[len(letters)-1].Number)
}
