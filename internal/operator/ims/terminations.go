package ims

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/diameter"
	"baton/internal/protocol/admin"
)

// A home keeps each termination until an S-CSCF has had it. Every node asks every home for those of the S-CSCFs that are connected to it.
// A home gives each to one node for 3 s, so a bar reaches the IMS within 5 s even if that node dies with it.
const (
	askEvery = 500 * time.Millisecond
	// rtrPatience is for the answer, and then again for a watchdog's.
	rtrPatience = time.Second
	// A node takes no more while it has maxTerminating in hand.
	maxTerminating = 4096
)

// The values of Reason-Code (TS 29.229 6.3.17).
const permanentTermination, newServerAssigned, serverChange = 0, 1, 2

func (h *hss) connectedSCSCFs() map[session.SCSCF]*diameter.Peer {
	connected := map[session.SCSCF]*diameter.Peer{}
	for _, p := range h.server.Peers() {
		if p.Role == federation.SCSCF {
			connected[p.SCSCF()] = p
		}
	}
	return connected
}

func (h *hss) sendTerminations(ctx context.Context) {
	var asking sync.Map // has each home that has yet to answer
	tick := time.NewTicker(askEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		connected := h.connectedSCSCFs()
		if len(connected) == 0 {
			continue
		}
		for _, home := range h.Topology().Homes {
			if _, already := asking.LoadOrStore(home, true); !already {
				go func() {
					defer asking.Delete(home)
					for h.terminating.Load() < maxTerminating && h.takeTerminations(ctx, home, connected) >= admin.MaxIMSBatch {
					}
				}()
			}
		}
	}
}

// takeTerminations begins those that a home gives, and returns how many.
func (h *hss) takeTerminations(ctx context.Context, home session.ShardID, connected map[session.SCSCF]*diameter.Peer) int {
	var request admin.TakeTerminations
	for name := range connected {
		request.SCSCFs = append(request.SCSCFs, name)
	}
	limited, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	taken, _ := admin.Do(limited, h.Node, home, request) // it is asked again
	h.terminating.Add(int64(len(taken.Of)))
	for _, t := range taken.Of {
		go func() {
			defer h.terminating.Add(-1)
			reason := uint32(serverChange) // which has the UE register again
			if t.Barred {
				reason = permanentTermination
			}
			if h.terminate(ctx, connected[t.Registration.SCSCF], t.IMSI, t.Registration, reason) == nil {
				done := admin.IMSChange{Action: admin.IMSTerminated, SCSCF: t.Registration.SCSCF, Row: t.Row}
				_, _ = h.changes.ask(ctx, home, done) // or else the home gives it out again
			}
		}()
	}
	return len(taken.Of)
}

// terminate sends RTR (TS 29.228 6.1.3), and returns nil once the S-CSCF has read it. Kamailio answers none for a subscriber that it has forgotten.
func (h *hss) terminate(ctx context.Context, scscf *diameter.Peer, imsi session.IMSI, r session.IMSRegistration, reason uint32) error {
	request := diameter.AVPs{diameter.Bytes(avp.UserName, h.privateIdentity(imsi))}
	for _, id := range h.publicIdentities(imsi, r.Number()) {
		request = append(request, diameter.Bytes(publicIdentityAVP, id))
	}
	request = append(request, diameter.Group(deregistrationReason, diameter.Number(reasonCode, reason)))
	err := scscf.Ask(ctx, rtrPatience, cxApplication, registrationTermination, request...)
	if errors.Is(err, context.DeadlineExceeded) {
		return scscf.Ping(ctx, rtrPatience)
	}
	return err
}

// dismiss tells an S-CSCF that another has taken its subscriber. That happens when it is out of reach, so it gets one try: no call is routed to it now.
func (h *hss) dismiss(ctx context.Context, imsi session.IMSI, was session.IMSRegistration) {
	if former := h.connectedSCSCFs()[was.SCSCF]; former != nil {
		_ = h.terminate(ctx, former, imsi, was, newServerAssigned)
	}
}
