package lab

import (
	"context"
	"fmt"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/rig"
	"baton/internal/verify/lab/scenario"
)

// clock returns the scenario's time. It is below zero until the start.
func (r *run) clock() time.Duration {
	if start := mono.Time(r.start.Load()); start != 0 {
		return mono.Now().Sub(start)
	}
	return -scenario.Forever
}

// sleepUntil waits for a time on the scenario's clock.
func (r *run) sleepUntil(ctx context.Context, t time.Duration) error { return sleep(ctx, t-r.clock()) }

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return context.Cause(ctx)
}

// player runs the timed part. Its two contexts differ at the end of run_for:
// `timed` ends then, which heals every fault, while `whole` lets an operator's request be answered.
type player struct {
	*run
	whole, timed context.Context
	wallStart    time.Time
	joinedAt     time.Duration          // on the scenario's clock
	stopped      map[session.NodeID]int // on the first host; run.mu guards it
	tasks        sync.WaitGroup
	requests     sync.WaitGroup
	reshaping    sync.Mutex      // one waits for the one before
	wish         federation.File // as the reshapes so far have edited it; reshaping guards it
}

// in runs a task. Unless its context has ended, an error of the task ends the run.
func (p *player) in(ctx context.Context, group *sync.WaitGroup, task func(context.Context) error) {
	group.Go(func() {
		if err := task(ctx); err != nil && ctx.Err() == nil {
			p.abort(err)
		}
	})
}

func (p *player) every(period time.Duration, task func(context.Context)) {
	p.in(p.timed, &p.tasks, func(ctx context.Context) error {
		for at := period; ; at = (p.clock()/period + 1) * period {
			if err := p.sleepUntil(ctx, at); err != nil {
				return err
			}
			task(ctx)
		}
	})
}

// play plays the scenario until run_for is over and all is healed, and returns what the nodes used by its start and its end.
func (r *run) play(ctx context.Context, wallStart time.Time) (from, to tally, err error) {
	timed, end := context.WithCancel(ctx)
	whole, giveUp := context.WithCancel(ctx)
	p := &player{run: r, wish: r.api.Topology().Clone(), whole: whole, timed: timed, wallStart: wallStart, joinedAt: r.clock(), stopped: map[session.NodeID]int{}}
	defer func() {
		end()
		p.tasks.Wait()
		defer time.AfterFunc(drainPatience, giveUp).Stop()
		p.requests.Wait()
		giveUp()
	}()
	if err := r.sleepUntil(ctx, 0); err != nil {
		return from, to, err
	}
	var atStart tally
	if !r.rejoined {
		p.tasks.Go(func() { atStart = r.tally(ctx) })
	}
	p.in(timed, &p.tasks, p.schedule)
	p.tapeReleases()
	if r.first() {
		p.in(timed, &p.tasks, p.announceInTime)
	}
	p.every(max(time.Second, r.Plan.RunFor/300), func(context.Context) { r.sample() })
	p.every(max(2*time.Second, r.Plan.RunFor/60), p.showProgress)
	// A home that a fault has taken away is read when it is back.
	p.every(billEvery, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, billEvery)
		defer cancel()
		_ = r.consume(ctx)
	})
	if err := r.setRig(func(s *rig.Setup) { s.Timed = true }); err != nil {
		return from, to, err
	}
	if err := r.sleepUntil(ctx, r.Plan.RunFor); err != nil {
		return from, to, err
	}
	end()
	to = r.tally(ctx)
	p.tasks.Wait()
	return atStart, to, r.setRig(func(s *rig.Setup) { s.Timed = false })
}

func (p *player) showProgress(ctx context.Context) {
	if s := p.total(ctx); s.Crowds > 0 {
		p.sayAt("  %d attached, %d handovers, %d in calls, %d of %d records saved", s.Attached, s.Handovers, s.CallsUp, s.Saved, s.Submitted)
	}
}

// schedule starts each step at its time.
func (p *player) schedule(ctx context.Context) error {
	fired := map[*scenario.Trigger]func() (time.Duration, error){}
	for i := range p.Plan.Steps {
		step := &p.Plan.Steps[i]
		if step.Trigger == nil {
			continue
		}
		if fired[step.Trigger] == nil {
			fired[step.Trigger] = sync.OnceValues(func() (time.Duration, error) {
				return decide(ctx, p.run, noteOf("fired", i), func() (time.Duration, error) { return p.awaitTrigger(ctx, step.Trigger) })
			})
		}
		when := fired[step.Trigger]
		p.in(ctx, &p.tasks, func(ctx context.Context) error {
			at, err := when()
			if err != nil {
				if p.first() && p.clock() >= p.Plan.RunFor {
					p.fail(fmt.Errorf("the event `%s` never struck: run_for ended before enough phones had moved", step.Action.Name()))
				}
				return err
			}
			return p.begin(ctx, step, at+step.At)
		})
	}
	for i := range p.Plan.Steps {
		if step := &p.Plan.Steps[i]; step.Trigger == nil {
			if err := p.begin(ctx, step, step.At); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitTrigger returns the time at which enough phones had left. When the window closes, all have.
func (p *player) awaitTrigger(ctx context.Context, t *scenario.Trigger) (time.Duration, error) {
	window := p.Plan.Storms[t.Storms[0]]
	for err := p.sleepUntil(ctx, window.Opens); ; err = sleep(ctx, 2*time.Millisecond) {
		var left, due int
		s := p.total(ctx)
		for _, storm := range t.Storms {
			left, due = left+s.Left[storm], due+s.Due[storm]
		}
		if now := p.clock(); err != nil || now >= window.Closes || due > 0 && left >= t.Moved.Of(due) {
			return now, err
		}
	}
}

// begin waits for a step's time and sets it going. Moves, attaches and detaches are the crowds' to play.
func (p *player) begin(ctx context.Context, step *scenario.Step, at time.Duration) error {
	if err := p.sleepUntil(ctx, at); err != nil {
		return err
	}
	// A host that has come back skips what ended while it was away.
	if p.rejoined && p.joinedAt-at > step.For {
		return nil
	}
	switch a := step.Action.(type) {
	case scenario.Reshape:
		p.in(p.timed, &p.tasks, func(ctx context.Context) error { return p.reshape(ctx, step, a) })
	case scenario.Move:
		p.sayMove(step)
	case scenario.Attach, scenario.Detach:
		p.sayAt("%s", step.Action.Name())
	case scenario.Revoke, scenario.Replan, scenario.Credit:
		p.in(p.whole, &p.requests, func(ctx context.Context) error { return p.operate(ctx, step) })
	default:
		p.in(p.whole, &p.tasks, func(context.Context) error { return p.fault(step, at) })
	}
	return nil
}

func (p *player) sayMove(step *scenario.Step) {
	var phones int
	var from []string
	for _, i := range step.Storms {
		if s := p.Plan.Storms[i]; s.Phones > 0 {
			phones, from = phones+s.Phones, append(from, p.Plan.Federation.CoreName(s.From))
		}
	}
	if phones > 0 && p.Plan.Orbit == nil {
		p.sayAt("move %d phones from %s", phones, abridge(from))
	}
}

// announceInTime makes the announcements that fall after the start. A core that
// a fault hides from the operator until its window has closed never gets its own.
func (p *player) announceInTime(ctx context.Context) error {
	for _, storms := range p.announcements()[1:] {
		if err := p.sleepUntil(ctx, learnsAt(storms[0])); err != nil {
			return err
		}
		p.tasks.Go(func() {
			limited, cancel := context.WithTimeoutCause(ctx, storms[0].Closes-p.clock(), fmt.Errorf("its window closed at %v", storms[0].Closes))
			defer cancel()
			if err := p.announce(limited, storms, p.wallStart); err != nil && ctx.Err() == nil {
				p.sayAt("%v", err)
			}
		})
	}
	return nil
}
