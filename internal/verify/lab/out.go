package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/page"
	"baton/internal/verify/lab/rig"
	"baton/internal/verify/lab/scenario"
)

// What a run keeps in its output directory, beside the history and the report.
const (
	logsDir     = "logs"
	profilesDir = "profiles"
	workDir     = "work" // the federation's directory and the rig; removed at the end
	lockFile    = ".baton-lab"
)

func (r *run) federationDir() string { return filepath.Join(r.Out, workDir, "federation") }

func (r *run) rigFile() string { return filepath.Join(r.Out, workDir, "rig.json") }

// dataDir is named after the federation, so a host that comes back finds its disks and no other run does.
func (r *run) dataDir() string {
	return filepath.Join(r.Data, "baton-lab-"+r.topology.HomePublicKey[:12]+fmt.Sprint("-", r.HostIndex))
}

// claimOut locks the output directory and clears it of an earlier run. It refuses to remove anything else.
func (r *run) claimOut(ctx context.Context) (release func() error, err error) {
	if err := os.MkdirAll(r.Out, 0o755); err != nil {
		return nil, err
	}
	work := filepath.Join(r.Out, workDir)
	if r.Data == "" {
		r.Data = work
	}
	ours := []string{history.Dir(r.Out), work}
	for _, name := range []string{logsDir, profilesDir, check.ReportFile, check.FlightFile, page.File, ComplaintsFile} {
		ours = append(ours, filepath.Join(r.Out, name))
	}
	if !exists(filepath.Join(r.Out, lockFile)) {
		if i := slices.IndexFunc(ours, exists); i >= 0 {
			return nil, fmt.Errorf("%s exists and no lab run made it; choose another --out", ours[i])
		}
	}
	lock, err := os.Create(filepath.Join(r.Out, lockFile))
	if err != nil {
		return nil, err
	}
	if err := r.lockOut(ctx, lock); err != nil {
		return nil, errors.Join(fmt.Errorf("another run is using %s: %w", r.Out, err), lock.Close())
	}
	r.leftovers = ours
	return func() error {
		var err error
		if r.topology != nil {
			err = errors.Join(os.RemoveAll(r.dataDir()), os.RemoveAll(work))
		}
		return errors.Join(err, lock.Close())
	}, nil
}

// lockOut takes the lock. A host of an earlier run, whose first host went without a word,
// ends when it finds that another has taken its place. So on many hosts it is worth waiting for.
func (r *run) lockOut(ctx context.Context, lock *os.File) error {
	giveUp := time.Now().Add(farewell)
	for {
		err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil || !r.shared() || time.Now().After(giveUp) || sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}

// clearOut removes what an earlier run left. A host that has come back keeps its logs and its disks.
func (r *run) clearOut() (err error) {
	for _, path := range r.leftovers {
		if !r.rejoined || path == history.Dir(r.Out) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// prepareFiles writes what the processes read when they start.
func (r *run) prepareFiles() (err error) {
	r.rig = rig.Setup{
		Seed: r.Plan.Seed, Links: r.Plan.Links, Federation: r.Plan.Federation, Phones: r.phones, WholeFile: r.wholePath(),
		WatchDisk: slices.ContainsFunc(r.Plan.Steps, needsWatchedDisk),
		Taping:    map[session.CoreID]int{}, Faults: map[int]history.Fault{},
	}
	if r.Profile {
		r.rig.Profiles = filepath.Join(r.Out, profilesDir)
		err = os.MkdirAll(r.rig.Profiles, 0o755)
	}
	if err := errors.Join(err, os.MkdirAll(filepath.Join(r.Out, logsDir), 0o755), r.rig.Save(r.rigFile())); err != nil {
		return err
	}
	lifeline, err := filepath.Abs(filepath.Join(r.Out, workDir, "lifeline"))
	if err != nil {
		return err
	}
	r.lifeline, r.lifelineSetting, err = rig.HoldLifeline(lifeline)
	if err != nil {
		return err
	}
	r.recorder, err = history.NewRecorder(history.Dir(r.Out))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(history.Dir(r.Out), history.ScenarioFile), r.Plan.Text, 0o644)
}

func needsWatchedDisk(step scenario.Step) bool {
	switch a := step.Action.(type) {
	case scenario.Kill:
		return a.Disk == scenario.PowerLoss
	case scenario.Lose:
		return a.Disk == scenario.PowerLoss
	case scenario.SlowDisk, scenario.FullDisk, scenario.FailDisk:
		return true
	}
	return false
}

// alignSky sets the sky's time zero in the federation file, so that the console's map shows what the phones see.
func (r *run) alignSky(start time.Time) error {
	if r.topology.Orbit == nil {
		return nil
	}
	f, sky := r.topology.File, *r.topology.Orbit
	sky.Start, f.Orbit = start, &sky
	f.Revision++ // its nodes read this directory, and take only a later revision
	return f.Save(filepath.Join(r.federationDir(), federation.FileName))
}

// showConsole prints the console's address, with the read-only token.
func (r *run) showConsole() error {
	url, err := r.api.URL(r.topology.GroundShards[0].Node(0))
	if err != nil {
		return err
	}
	token, err := access.Secret(r.federationDir(), access.Reader)
	if err == nil && r.first() {
		r.say("console: %s/#token=%s", url, token)
	}
	return err
}
