package ims

import (
	"context"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// homes finds and changes subscribers, wherever they are.
type homes struct {
	Node
	finds   *batcher[admin.IMSUser, admin.IMSProfile]
	changes *batcher[admin.IMSChange, admin.IMSResult]
}

func newHomes(n Node) *homes {
	return &homes{
		Node: n,
		finds: newBatcher(func(ctx context.Context, shard session.ShardID, users []admin.IMSUser) ([]admin.IMSProfile, error) {
			found, err := admin.Do(ctx, n, shard, admin.FindIMS{Users: users})
			return found.Of, err
		}),
		changes: newBatcher(func(ctx context.Context, shard session.ShardID, changes []admin.IMSChange) ([]admin.IMSResult, error) {
			results, err := admin.Do(ctx, n, shard, admin.ChangeIMS{Changes: changes})
			return results.Of, err
		}),
	}
}

// subscriber is a profile, and the shard that has it.
type subscriber struct {
	admin.IMSProfile
	home session.ShardID
}

// search asks at several places at once, so that a home which is down delays only its own subscribers. It fails only if nobody holds the subscriber.
func search[T any](ctx context.Context, places []T, ask func(context.Context, T) (subscriber, error)) (subscriber, error) {
	if len(places) == 1 {
		return ask(ctx, places[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		subscriber
		err error
	}
	replies := make(chan reply, len(places))
	for _, place := range places {
		go func() {
			s, err := ask(ctx, place)
			replies <- reply{s, err}
		}()
	}
	var failure error
	for range places {
		switch r := <-replies; {
		case r.Held:
			return r.subscriber, nil
		case r.err != nil:
			failure = r.err
		}
	}
	return subscriber{}, failure
}

// withIMSI returns a subscriber, which is not Held if there is none.
func (h *homes) withIMSI(ctx context.Context, imsi session.IMSI) (subscriber, error) {
	t := h.Topology()
	if t.PartnerOf(imsi.String()) != nil { // a roamer's IMS is its own network's, and the keys that it has here are not its SIM's
		return subscriber{}, nil
	}
	return search(ctx, t.Realms, func(ctx context.Context, realm session.CoreID) (subscriber, error) {
		for shard := t.HomeShard(realm, imsi); ; time.Sleep(admin.ReferralPause) {
			p, err := h.finds.ask(ctx, shard, admin.IMSUser{IMSI: imsi, Realm: realm})
			if p.Referral == 0 || p.Referral == shard {
				return subscriber{p, shard}, err
			}
			shard = p.Referral
		}
	})
}

// withNumber is withIMSI for an MSISDN, which any home may have.
func (h *homes) withNumber(ctx context.Context, number session.MSISDN) (subscriber, error) {
	return search(ctx, h.Topology().Homes, func(ctx context.Context, shard session.ShardID) (subscriber, error) {
		p, err := h.finds.ask(ctx, shard, admin.IMSUser{Number: number})
		s := subscriber{p, shard}
		if !p.Held && p.IMSI.Key() != 0 {
			s, err = h.withIMSI(ctx, p.IMSI)
		}
		if s.Number.Key() != number.Key() {
			return subscriber{}, err
		}
		return s, err
	})
}

// change follows a subscriber that has gone to another home since it was found.
func (h *homes) change(ctx context.Context, s subscriber, ch admin.IMSChange) (admin.IMSResult, error) {
	ch.Vector.IMSI = s.IMSI
	for {
		result, err := h.changes.ask(ctx, s.home, ch)
		if err != nil || result.Cause != session.CauseUnknownSubscriber {
			return result, err
		}
		if s, err = h.withIMSI(ctx, s.IMSI); !s.Held {
			return result, err
		}
	}
}
