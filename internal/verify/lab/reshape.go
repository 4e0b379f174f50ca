package lab

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"baton/internal/base/durable"
	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

// applyAgain is how long the operator waits to run `baton apply` again, when a fault has kept it from finishing.
const applyAgain = 500 * time.Millisecond

// reshape has the first host apply an edited federation file. Every host records it, and keeps a copy of the outcome.
// One that the end of the run overtakes is recorded as unfinished.
func (p *player) reshape(ctx context.Context, step *scenario.Step, a scenario.Reshape) error {
	p.reshaping.Lock()
	defer p.reshaping.Unlock()
	p.sayAt("reshape to a lease of %v", a.Lease)
	record, path := history.Reshape{From: mono.Now(), Until: mono.Never, Lease: a.Lease}, filepath.Join(p.federationDir(), federation.FileName)
	text, err := decide(ctx, p.run, noteOf("reshape", step.Index), func() ([]byte, error) {
		if err := p.apply(ctx, a); err != nil {
			return nil, err
		}
		return os.ReadFile(path)
	})
	switch {
	case ctx.Err() != nil:
		p.sayAt("the reshape did not finish")
		err = nil
	case err == nil:
		record.Until = mono.Now()
		err = durable.WriteFile(path, text, 0o644)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reshapes = append(p.reshapes, record)
	return err
}

// apply runs `baton apply` until it exits 0.
func (r *run) apply(ctx context.Context, a scenario.Reshape) (err error) {
	wish, path := r.topology.File, filepath.Join(r.federationDir(), "wish.yaml")
	wish.Lease = a.Lease
	if err := wish.Save(path); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(r.Out, logsDir, "apply.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	for {
		cmd := exec.CommandContext(ctx, r.Binary, "apply", "--no-start", "--dir", r.federationDir(), path)
		cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "BATON_TOKEN="), log, log
		if err := cmd.Run(); !errors.As(err, new(*exec.ExitError)) {
			return err
		}
		if err := sleep(ctx, applyAgain); err != nil {
			return err
		}
	}
}
