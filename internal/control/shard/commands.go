package shard

import (
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/texts/text"
)

// commands is everything that a log entry can hold, after its format and the agreed time.
var commands = wire.NewUnion(
	&inbound{}, &trim{}, &gobOperation{},
	&home.Issue{}, &home.SessionRequest{}, &home.SetExpired{}, &home.Minute{},
	&serving.Ask{}, &serving.Release{}, &serving.ReportRelease{}, &serving.ActivateAdding{},
	&serving.Surrender{}, &serving.Submit{}, &serving.AddBytes{},
	&operation{}, &home.Resync{}, &home.Authenticated{}, &home.SetSilent{}, &home.Reclaim{},
	&serving.Readings{}, &home.Delivered{}, &home.Beat{}, &home.WriteOff{}, &serving.Activate{},
	&home.SetLongestLease{}, &home.Upgrade{},
	&home.Placed{},
	&receipts{}, &lateReport{},
	&serving.AskBack{}, &serving.GiveBack{}, &serving.Renounced{},
	&serving.RepeatRelease{},
	&serving.Drafts{}, &serving.AgeDrafts{},
	&home.Retired{},
	&serving.Reckon{}, &home.AllReckoned{}, &home.Elapsed{}, &home.ReckonCores{},
	&pass{},
	&outOfStep{},
	&anchor.Shown{},
	&home.SkipAhead{},
).Since(4,
	&home.GiveSecret{},
	&home.RaiseBarrier{},
	&home.PassBarrier{},
	&home.SkipSessions{},
	&lateReceipts{},
	&home.Chore{},
	&serving.Chore{},
	&gatewayPlaces{},
	&home.GiveVector{},
	&setLayout{},
	&keepDocument{},
	&home.ShutOut{},
	&home.Renew{},
	&text.Envelope{},
	&home.Give{},
	&home.Attest{},
	&peer.Relocated{},
).Since(5,
	&serving.SetSkew{},
	&serving.OpenSurrender{},
).Since(6,
	&siblingReceipts{},
	&serving.ReserveSerials{},
	&serving.Witness{},
	&home.EdgeFlushed{},
	&home.SourceSilent{},
)

// apply hands a command to the role that owns its state.
func (s *Shard) apply(command wire.Coder, index uint64, unixMs int64) {
	m := s.machine
	if s.lead != nil {
		s.lead.awaited.applying(command)
		m.streams.Routine = s.isRoutine(command)
		defer func() { m.streams.Routine = false }()
		if s.lead.bulk.arrived(command) {
			defer s.lead.watchFeeds()()
		}
	}
	switch c := command.(type) {
	case *inbound:
		s.accept(c, index, unixMs)
	case *trim:
		m.streams.To(c.key).Trim(c.before)
		if c.key.Lane == stream.Feed {
			m.home.Addresses.FeedTrimmed(c.key.Peer)
		}
	case *pass:
		m.streams.Pass(c.home, c.before)
	case *gatewayPlaces:
		m.places.apply(c)
	case *setLayout:
		m.setLayout(c)
	case *keepDocument:
		s.keepDocument(c.Document)
	case *outOfStep:
		m.fallOutOfStep(c.peer)
	case *anchor.Shown:
		m.anchor.Shown(c)
	case *operation:
		m.halt(index, s.operate(c, unixMs))
	case *gobOperation:
		m.halt(index, m.operateGob(c, unixMs))
	case *text.Envelope:
		s.applyText(c.Body, unixMs)
	case *serving.ReserveSerials:
		s.applyReserveSerials(c)
	case *serving.Readings:
		m.serving.Apply(c, index, unixMs)
		s.readingsApplied(c)
	case *serving.Drafts:
		m.serving.Apply(c, index, unixMs)
		s.readings.standby.drafted(c)
	default:
		if !s.applyToHome(command, unixMs) {
			m.serving.Apply(command, index, unixMs)
		}
	}
}

// applyToHome applies a command if it is a home's, and reports whether it is.
func (s *Shard) applyToHome(command wire.Coder, unixMs int64) bool {
	m := s.machine
	switch c := command.(type) {
	case *home.SetSilent:
		m.home.Addresses.SetSilent(c)
	case *home.Renew:
		m.home.Allowances.Renew(c)
	case *home.SkipSessions:
		m.home.Authentication.SkipSessions(m.agreedUnixMs)
	case *home.Issue:
		if id, sqn := m.home.Authentication.Issue(c); s.lead != nil {
			s.lead.home.Issued(c, id, sqn)
		}
	case *home.Resync:
		m.home.Authentication.Resync(c)
	case *home.RaiseBarrier:
		m.home.Barriers.Raise(c)
	case *home.PassBarrier:
		m.home.Barriers.Pass(c)
	case *home.Delivered:
		m.home.Books.Deliver(c)
	case *receipts:
		m.home.Books.Receipts(&c.Receipts)
		s.answerReceipts(&c.Receipts)
	case *lateReceipts:
		m.home.Books.LateReceipts(&c.LateReceipts)
		s.answerReceipts(&c.Receipts)
	case *siblingReceipts:
		m.home.Books.ReceiptsOf(c.Of, &c.LateReceipts)
		s.answerReceipts(&c.Receipts)
	case *home.Beat:
		m.home.Books.Beat(&m.ledger, unixMs)
	case *home.WriteOff:
		m.home.Books.WriteOff(c)
	case *home.SetLongestLease:
		m.home.Feeds.SetLongestLease(c)
	case *home.Attest:
		m.home.Feeds.Attest(c)
	case *home.ReckonCores:
		m.home.Feeds.ReckonCores(c)
	case *home.AllReckoned:
		m.home.Holds.AllReckoned(c)
	case *home.EdgeFlushed:
		m.home.Holds.EdgeFlushed(c)
	case *home.SourceSilent:
		m.home.Holds.SourceSilent(c)
	case *home.Retired:
		m.home.Holds.Retired(c)
	case *home.SessionRequest:
		m.home.Mobility.Request(c, unixMs)
	case *home.Authenticated:
		m.home.Mobility.Authenticated(c, unixMs)
	case *home.Placed:
		m.home.Mobility.Placed(c, unixMs)
		if s.lead != nil {
			s.lead.home.Placed(c)
		}
	case *home.ShutOut:
		m.home.Mobility.ShutOut(c, unixMs)
	case *home.Reclaim:
		m.home.Mobility.Reclaim(c, unixMs)
	case *home.Give:
		m.home.Rehoming.Give(c, home.Answered{Forgotten: m.keyed.forgotten, Names: m.keyed.order, ByName: m.keyed.byName})
		if s.lead != nil {
			s.lead.home.Given()
		}
	case *home.SkipAhead:
		m.home.SkipAhead(c, &m.ledger, m.agreedUnixMs)
	case *home.GiveVector:
		s.applyGiveVector(c)
	case *home.GiveSecret:
		s.applyGiveSecret(c)
	case *home.SetExpired:
		m.home.SetExpired(c)
	case *home.Upgrade:
		m.home.Upgrade()
	case *home.Chore:
		m.home.Chore(c)
	case *home.Minute:
		m.home.Minute()
	case *lateReport:
		s.applyLate(c, unixMs)
	case *home.Elapsed:
		m.home.Elapsed()
	default:
		return false
	}
	return true
}
