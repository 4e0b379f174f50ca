package lab

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/operator/api/access"
	"baton/internal/operator/deploy"
	"baton/internal/verify/lab/meet"
)

// Host is one machine of a run.
type Host struct {
	Name          string
	Nodes, Phones bool   // what it runs
	Gateways      bool   // if set, it runs gateway nodes and nothing else
	Site          string // if set, it runs that site's nodes in place of any others
}

// ParseHosts reads entries of the form NAME, NAME=nodes, NAME=phones, NAME=gateways and NAME=site-N.
func ParseHosts(entries []string) ([]Host, error) {
	var hosts []Host
	for _, entry := range entries {
		name, role, marked := strings.Cut(entry, "=")
		h := Host{Name: name, Nodes: !marked || role == "nodes", Phones: !marked || role == "phones", Gateways: role == "gateways"}
		if strings.HasPrefix(role, "site-") {
			h.Site = role
		}
		if name == "" || !h.Nodes && !h.Phones && !h.Gateways && h.Site == "" {
			return nil, fmt.Errorf("host %q is not NAME, NAME=nodes, NAME=phones, NAME=gateways or NAME=site-N", entry)
		}
		hosts = append(hosts, h)
	}
	if len(hosts) > 0 && (len(indexesOf(hosts, runsNodes)) == 0 || len(indexesOf(hosts, runsPhones)) == 0) {
		return nil, errors.New("some host must run nodes, and some host phones")
	}
	return hosts, nil
}

// checkSites refuses a host for a site that the scenario does not have.
func checkSites(hosts []Host, sites int) error {
	known := []string{""}
	for site := range sites {
		known = append(known, federation.NumberedSite(site+1))
	}
	for _, h := range hosts {
		if !slices.Contains(known, h.Site) {
			return fmt.Errorf("host %s is for %s, but the scenario has site-1..%d", h.Name, h.Site, sites)
		}
	}
	return nil
}

func runsNodes(h Host) bool  { return h.Nodes }
func runsPhones(h Host) bool { return h.Phones }
func anyHost(Host) bool      { return true }

func indexesOf(hosts []Host, is func(Host) bool) (indexes []int) {
	for i, h := range hosts {
		if is(h) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// hostPatience is how long a host may be silent, or take to start, before the run is given up.
const hostPatience = 5 * time.Minute

// first reports whether this is the host that keeps the board and decides when a phase is over.
func (r *run) first() bool { return r.HostIndex == 0 }

func (r *run) shared() bool { return len(r.Hosts) > 1 }

// key is what the hosts of one run have in common.
func (r *run) key() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %v %v %q", r.Plan.Text, r.Hosts, r.Trial, r.Secret)))
}

// openBoard serves the board or joins it, and returns what closes it.
func (r *run) openBoard(ctx context.Context) (closeBoard func() error, err error) {
	local := meet.NewLocal()
	r.board, r.endJoining = local, local.EndJoining
	if !r.first() {
		r.board, err = meet.Join(ctx, net.JoinHostPort(r.Hosts[0].Name, strconv.Itoa(r.Port)), r.key(), hostPatience)
	}
	if !r.first() || !r.shared() {
		return func() error { return nil }, err
	}
	listener, err := net.Listen("tcp4", ":"+strconv.Itoa(r.Port))
	if err != nil {
		return nil, fmt.Errorf("%w; choose another --port", err)
	}
	server := &http.Server{Handler: gzhttp.GzipHandler(local.Handler(r.key())), ReadHeaderTimeout: 10 * time.Second}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			r.abort(err)
		}
	}()
	return server.Close, nil
}

func noteOf(name string, host int) string { return name + "/" + strconv.Itoa(host) }

// decide has the first host work something out, and gives every host the result.
func decide[T any](ctx context.Context, r *run, name string, work func() (T, error)) (T, error) {
	if !r.first() {
		return meet.Await[T](ctx, r.board, name)
	}
	value, err := work()
	if err != nil {
		return value, err
	}
	return value, meet.Post(ctx, r.board, name, value)
}

// phase returns once the first host has seen the phase through.
func (r *run) phase(ctx context.Context, name string, work func() error) error {
	_, err := decide(ctx, r, name, func() (bool, error) { return true, work() })
	return err
}

// barrier returns once every host has reached it.
func (r *run) barrier(ctx context.Context, name string) error {
	if err := meet.Post(ctx, r.board, noteOf(name, r.HostIndex), true); err != nil {
		return err
	}
	return r.phase(ctx, name, func() error {
		_, err := collect[bool](ctx, r, name, indexesOf(r.Hosts, anyHost), 2*hostPatience)
		return err
	})
}

// collect returns the notes of those hosts that write theirs in time, and an error that names the others.
func collect[T any](ctx context.Context, r *run, name string, hosts []int, patience time.Duration) (notes []T, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, fmt.Errorf("nothing came in %v", patience))
	defer cancel()
	for _, host := range hosts {
		if note, missing := meet.Await[T](ctx, r.board, noteOf(name, host)); missing == nil {
			notes = append(notes, note)
		} else {
			err = errors.Join(err, fmt.Errorf("waiting for %q from host %d (%s): %w", name, host, r.Hosts[host].Name, missing))
		}
	}
	return notes, err
}

// join tells the first host that this one is there, and finds out whether it has been there before.
// It passes on the first host's address too, since a machine often knows its own name as loopback.
func (r *run) join(ctx context.Context) error {
	before, err := meet.Peek[bool](ctx, r.board, noteOf("started", r.HostIndex))
	if err != nil || r.first() {
		return err
	}
	r.rejoined = before != nil
	if r.rejoined && r.Hosts[r.HostIndex].Phones {
		return errors.New("a host that runs phones cannot come back: their keys and history are gone")
	}
	r.failures, err = r.failuresOf(ctx, r.HostIndex)
	if err != nil {
		return err
	}
	address, err := resolve(ctx, r.Hosts[0].Name)
	if err != nil {
		return err
	}
	return meet.Post(ctx, r.board, noteOf("joined", r.HostIndex), address)
}

func resolve(ctx context.Context, name string) (netip.Addr, error) {
	found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
	if err != nil {
		return netip.Addr{}, err
	}
	return found[0].Unmap(), nil
}

// hostAddresses waits for the other hosts, and returns every host's address.
func (r *run) hostAddresses(ctx context.Context) ([]netip.Addr, error) {
	r.say("waiting for %d other hosts", len(r.Hosts)-1)
	addresses, err := collect[netip.Addr](ctx, r, "joined", indexesOf(r.Hosts, anyHost)[1:], hostPatience)
	if err != nil {
		return nil, err
	}
	addresses = addresses[:1]
	for _, h := range r.Hosts[1:] {
		address, err := resolve(ctx, h.Name)
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// files maps paths in a federation's directory to their content.
type files map[string][]byte

// handOut gives each other host the files that all need, and the credentials of its own processes.
func (r *run) handOut(ctx context.Context, t *federation.Topology) error {
	paths := map[string][]string{"files": {
		federation.FileName, wholeFile, access.TokensFile, access.AuthorityFile, access.SecretPath("", access.Admin), access.SecretPath("", access.Reader),
	}}
	for id, host := range r.place(t) {
		if !deploy.Enrolled(r.federationDir(), t.NodeName(id)) { // a reshape adds it
			continue
		}
		paths[noteOf("files", host)] = append(paths[noteOf("files", host)], deploy.NodeDir("", t.NodeName(id)))
	}
	names := []string{"files"}
	for host := range r.Hosts[1:] {
		names = append(names, noteOf("files", host+1))
	}
	for _, name := range slices.Backward(names) {
		bundle, err := r.readFiles(paths[name])
		if err != nil {
			return err
		}
		if err := meet.Post(ctx, r.board, name, bundle); err != nil {
			return err
		}
	}
	return nil
}

// fetchFiles is the other end of handOut.
func (r *run) fetchFiles(ctx context.Context) error {
	for _, name := range []string{"files", noteOf("files", r.HostIndex)} {
		bundle, err := meet.Await[files](ctx, r.board, name)
		if err != nil {
			return err
		}
		if err := r.writeFiles(bundle); err != nil {
			return err
		}
	}
	return nil
}

// readFiles returns all that is at or under some paths of the federation's directory.
func (r *run) readFiles(paths []string) (files, error) {
	dir, bundle := os.DirFS(r.federationDir()), files{}
	for _, root := range paths {
		err := fs.WalkDir(dir, root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				bundle[path], err = fs.ReadFile(dir, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return bundle, nil
}

// writeFiles replaces each file in a single step, since processes may be reading it.
func (r *run) writeFiles(bundle files) error {
	for path, content := range bundle {
		if !filepath.IsLocal(path) {
			return fmt.Errorf("the first host sent a file outside the federation's directory: %q", path)
		}
		path = filepath.Join(r.federationDir(), path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), durable.WriteFile(path, content, 0o600)); err != nil {
			return err
		}
	}
	return nil
}
