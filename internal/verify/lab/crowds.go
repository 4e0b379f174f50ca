package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"baton/internal/verify/lab/crowd"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/meet"
)

// Crowds begin their calls in turn, over dialSpread if there are dialSteps of them or more.
const (
	dialSpread = 4 * time.Second
	dialSteps  = 20
)

// crowdProcess is one of this host's crowds. run.mu guards what it has reported.
type crowdProcess struct {
	*process
	index    int
	commands *json.Encoder
	ready    chan struct{}
	progress crowd.Progress
	storms   map[int]crowd.Storm
}

func (r *run) startCrowd(c *crowdProcess) error {
	cmd := r.command("crowd", "--history", history.Dir(r.Out), "--index", strconv.Itoa(c.index))
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	// Wait would close a StdoutPipe under its reader.
	reports, stdout, err := os.Pipe()
	if err != nil {
		return err
	}
	cmd.Stdout = stdout
	c.commands, c.ready, c.storms = json.NewEncoder(stdin), make(chan struct{}), map[int]crowd.Storm{}
	gateway := r.Plan.Crowds[c.index].Gateway
	c.process, err = r.spawn(gateway.Shard(0).Node(0), r.Plan.Federation.CoreName(gateway), cmd)
	err = errors.Join(err, stdout.Close())
	if err != nil {
		return errors.Join(err, reports.Close())
	}
	r.readers.Go(func() {
		err := errors.Join(r.listen(c, reports), reports.Close())
		<-c.exited
		if c.err != nil {
			err = c.obituary()
		}
		if err != nil {
			r.abort(err)
		}
	})
	return nil
}

func (r *run) listen(c *crowdProcess, reports io.Reader) error {
	lines := json.NewDecoder(reports)
	for n := 0; ; n++ {
		var p crowd.Progress
		if err := lines.Decode(&p); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("the progress of %s: %w", c.name, err)
		}
		r.mu.Lock()
		c.progress = p
		for _, s := range p.Storms {
			if r.watched[s.Index] {
				c.storms[s.Index] = s
			}
		}
		r.mu.Unlock()
		if n == 0 {
			close(c.ready)
		}
	}
}

// tell gives all of this host's crowds a command.
func (r *run) tell(ctx context.Context, command crowd.Command) error {
	return inParallel(r.crowds, func(c *crowdProcess) error {
		select {
		case <-c.ready:
			if command.Do == crowd.Dial { // a carrier's calls do not all begin in one instant
				time.Sleep(dialSpread * time.Duration(c.index) / time.Duration(max(len(r.Plan.Crowds), dialSteps)))
			}
			if c.commands.Encode(command) == nil {
				return nil
			}
			<-c.exited
		case <-c.exited:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		return c.obituary()
	})
}

// awaitCrowds waits for this host's crowds to complete their records and end.
func (r *run) awaitCrowds(ctx context.Context) error {
	return inParallel(r.crowds, func(c *crowdProcess) error {
		select {
		case <-c.exited:
			if c.err != nil {
				return c.obituary()
			}
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(hostPatience):
			return fmt.Errorf("%s has not finished in %v", c.name, hostPatience)
		}
	})
}

// standing sums up the crowds and the billing consumer of one host, or of all.
type standing struct {
	crowd.Progress
	Crowds       int // that have reported
	Left, Due    map[int]int
	MeteredBytes uint64
}

func newStanding() standing {
	return standing{Progress: crowd.Progress{Dialled: true, Stopped: true}, Left: map[int]int{}, Due: map[int]int{}}
}

func (s *standing) add(p crowd.Progress) {
	s.ToAttach += p.ToAttach
	s.Attached += p.Attached
	s.Calls += p.Calls
	s.CallsUp += p.CallsUp
	s.Handovers += p.Handovers
	s.Moving += p.Moving
	s.Submitted += p.Submitted
	s.Saved += p.Saved
	s.Unsaved += p.Unsaved
	s.FramesSent += p.FramesSent
	s.FramesHeard += p.FramesHeard
	s.DeliveredBytes += p.DeliveredBytes
	s.Refusal = cmp.Or(p.Refusal, s.Refusal)
	s.Dialled, s.Stopped = s.Dialled && p.Dialled, s.Stopped && p.Stopped
}

func (r *run) ownStanding() standing {
	s := newStanding()
	s.MeteredBytes = r.inbox.metered()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.crowds {
		select {
		case <-c.ready:
			s.Crowds++
		default:
		}
		s.add(c.progress)
		for i, storm := range c.storms {
			s.Left[i], s.Due[i] = s.Left[i]+storm.Left, s.Due[i]+storm.Due
		}
	}
	return s
}

// total returns the standing of the whole run on the first host, and on another its own.
func (r *run) total(ctx context.Context) standing {
	s := r.ownStanding()
	for _, host := range r.crowdHosts {
		if !r.first() || host == 0 {
			continue
		}
		other, err := meet.Peek[standing](ctx, r.board, noteOf("standing", host))
		if err != nil {
			r.abort(fmt.Errorf("the standing of host %d: %w", host, err))
		}
		if other == nil {
			other = &standing{}
		}
		s.add(other.Progress)
		s.Crowds, s.MeteredBytes = s.Crowds+other.Crowds, s.MeteredBytes+other.MeteredBytes
		for i, due := range other.Due {
			s.Left[i], s.Due[i] = s.Left[i]+other.Left[i], s.Due[i]+due
		}
	}
	return s
}

// reportStanding keeps the first host up to date: closely while a `when` may be about to strike.
func (r *run) reportStanding(ctx context.Context) error {
	for {
		s, pause := r.ownStanding(), 200*time.Millisecond
		if err := meet.Post(ctx, r.board, noteOf("standing", r.HostIndex), s); err != nil {
			return err
		}
		for i := range r.watched {
			if storm, now := r.Plan.Storms[i], r.clock(); now > storm.Opens-pause && now < storm.Closes {
				pause = 10 * time.Millisecond
			}
		}
		if err := sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// errStalled says that what was awaited stopped getting closer.
var errStalled = errors.New("no progress")

// awaitPhones polls the standing until `left` of it is zero, or has not fallen for the length of patience.
func (r *run) awaitPhones(ctx context.Context, what string, patience time.Duration, left func(standing) int) error {
	least, fell, said := -1, time.Now(), time.Now()
	for {
		s := r.total(ctx)
		n := left(s) + len(r.Plan.Crowds) - s.Crowds
		if least < 0 || n < least {
			least, fell = n, time.Now()
		}
		switch {
		case n <= 0:
			return nil
		case time.Since(fell) > patience:
			return fmt.Errorf("%w in %v, with %d %s (the last refusal: %s)", errStalled, patience, n, what, cmp.Or(s.Refusal, "none"))
		case time.Since(said) > 2*time.Second:
			said = time.Now()
			r.say("  %d %s", n, what)
		}
		if err := sleep(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
}
