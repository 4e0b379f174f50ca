// Package egress decides whether a phone's packet may, and will, get out of a gateway's machine. The gateway writes and bills only those that do.
//
// It knows nothing of how Linux routes. It has three ways to find out:
//
//   - It asks the kernel for the route of a flow (route.go). That sends nothing, and does not show what the firewall does.
//   - It probes: it writes the packet's headers, and catches them at the kernel's last hook (trap.go). That shows every mark, translation and filter.
//   - It is shown a few of the phones' own packets as they leave.
//
// A flow that has a route is let out on that word alone, so a sound machine is never probed. One that has none is probed, and so is every
// flow while the routes are in doubt: when packets were let out and none was seen to leave. admit.go judges the phones' flows,
// and look.go the node's readiness, by flows that it makes up.
package egress

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"

	"baton/internal/model/session"
	"baton/internal/tun"
)

// Egress is one gateway interface's way out.
type Egress struct {
	kernel *kernel
	policy atomic.Pointer[Policy]
	status atomic.Pointer[Status]
	// forwarded counts the packets that have been written to leave the machine.
	forwarded atomic.Uint64
	// misled says that a probe has not got out where a route had said that it would.
	misled atomic.Bool

	admission // belongs to the packet loop
	watch     // belongs to whoever calls Look
}

// Open looks at the way out for the first time. The interface must have its routes to the pools.
func Open(device *tun.Device, policy *Policy) (*Egress, error) {
	k, err := openKernel(device)
	if err != nil {
		return nil, err
	}
	e := &Egress{kernel: k, watch: watch{widest: map[netip.Prefix]int{}}}
	e.policy.Store(policy)
	e.status.Store(&Status{})
	if err := e.followAreas(); err != nil {
		return nil, errors.Join(fmt.Errorf("reading this machine's routes: %w", err), k.close())
	}
	e.Look(nil)
	return e, nil
}

// Close takes the gateway's table out of the firewall. The device must have stopped mending.
func (e *Egress) Close() error { return e.kernel.close() }

// SetPolicy is for the packet loop.
func (e *Egress) SetPolicy(p *Policy) {
	was := e.policy.Swap(p)
	if !slices.Equal(was.Routes, p.Routes) || !slices.Equal(was.opened(true, netip.Addr{}), p.opened(true, netip.Addr{})) {
		e.young, e.old = map[flowKey]ruling{}, nil
	}
}

// Status returns what the last Look found. It is the same pointer until that changes. Any goroutine may ask.
func (e *Egress) Status() *Status { return e.status.Load() }

// allows reports whether the policy lets sessions of the IMS, or others, send to an address, given the kernel's route for it.
func (e *Egress) allows(ofIMS bool, to session.Address, route fate) bool {
	p := e.policy.Load()
	if route.outcome == toMachine {
		return p.allowsOwn(ofIMS, to.Addr(), e.kernel.serves(route))
	}
	return route.outcome != broadcast && p.allowsBeyond(ofIMS, to.Addr())
}
