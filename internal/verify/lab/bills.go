package lab

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/meet"
	"baton/internal/verify/lab/rig"
)

// The billing export is ordered by home, and a history by crowd. So the hosts with phones share out the
// ledgers, and each posts what it reads to the hosts of those subscribers. No host reads more than its share.

// inbox records the bills of this host's subscribers, each once however often it is posted.
type inbox struct {
	mu           sync.Mutex
	next         map[session.ShardID]uint64 // by ledger: no earlier position is new
	meteredBytes uint64
}

func (b *inbox) metered() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.meteredBytes
}

func (r *run) recordBills(bills []history.Bill) error {
	b := &r.inbox
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, bill := range bills {
		if bill.Position < b.next[bill.Home] {
			continue
		}
		if err := r.recorder.Bill(bill); err != nil {
			return err
		}
		b.next[bill.Home] = bill.Position + 1
		b.meteredBytes += bill.Usage.UplinkBytes + bill.Usage.DownlinkBytes
	}
	return nil
}

// inboxAddress returns where a host takes bills: at the port of its first crowd's radio, which uses only UDP.
func (r *run) inboxAddress(host int) netip.AddrPort {
	first := r.Plan.Crowds[slices.Index(r.hostOfCrowd, host)]
	return r.phones.RadioAddress(r.topology, first.Gateway.Shard(0).Node(0))
}

// openInbox takes bills from the other hosts until ctx ends.
func (r *run) openInbox(ctx context.Context) error {
	r.inbox.next = map[session.ShardID]uint64{}
	if len(r.crowds) == 0 || len(r.crowdHosts) == 1 {
		return nil
	}
	listener, err := net.Listen("tcp4", rig.Bound(r.inboxAddress(r.HostIndex)).String())
	if err != nil {
		return err
	}
	take := http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		var bills []history.Bill
		err := gob.NewDecoder(req.Body).Decode(&bills)
		if err == nil {
			err = r.recordBills(bills)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})
	server := &http.Server{Handler: meet.Guard(r.inboxKey(), take), ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() }) // the run is over, whatever this says
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			r.abort(err)
		}
	}()
	return nil
}

// inboxKey is this run's alone, since every run makes a new federation.
func (r *run) inboxKey() string { return r.key() + r.topology.HomePublicKey }

// postBills gives each record of a page to its subscriber's host.
func (r *run) postBills(ctx context.Context, shard session.ShardID, page admin.LedgerPage) error {
	byHost := map[int][]history.Bill{}
	for i, charge := range page.Records {
		// A bill for somebody without a phone goes with the first crowd, for the checker to find.
		host := r.hostOfCrowd[0]
		if phone, known := r.Plan.PhoneWith(charge.Usage.IMSI); known {
			host = r.hostOfCrowd[r.Plan.CrowdOf(phone)]
		}
		byHost[host] = append(byHost[host], history.Bill{Home: shard, Position: page.First + uint64(i), Charge: charge})
	}
	return inParallel(r.crowdHosts, func(host int) error {
		bills := byHost[host]
		if host == r.HostIndex || len(bills) == 0 {
			return r.recordBills(bills)
		}
		var body bytes.Buffer
		if err := gob.NewEncoder(&body).Encode(bills); err != nil {
			return err
		}
		if err := meet.Deliver(ctx, r.inboxAddress(host).String(), r.inboxKey(), body.Bytes()); err != nil {
			return fmt.Errorf("passing bills to host %d (%s): %w", host, r.Hosts[host].Name, err)
		}
		return nil
	})
}
