package home

import (
	"unsafe"

	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

type prefetcher struct {
	sessions table.Batch[session.ID, *liveSession]
	rows     table.Batch[uint64, Row]
}

// PrefetchReports brings into the cache what Report will need for these. It changes nothing.
func (s *State) PrefetchReports(reports []wire.Coder) {
	w := &s.prefetcher
	for _, report := range reports {
		if named, ok := report.(interface{ Session() session.ID }); ok {
			w.sessions.Want(named.Session())
		}
	}
	for _, l := range table.FetchBehind(&w.sessions, &s.sessions.Table, unsafe.Sizeof(liveSession{})) {
		s.subscribers.prefetch(l.row)
	}
}

// PrefetchBills does the same for Charge, and shows each bill's row to also.
func (s *State) PrefetchBills(bills []peer.Bill, also func(row uint32)) {
	w := &s.prefetcher
	for i := range bills {
		w.rows.Want(bills[i].IMSI.Key())
		if bills[i].Kind == session.UsageMetered {
			w.sessions.Want(bills[i].Session)
		}
	}
	for _, after := range w.rows.Fetch(&s.subscribers.byIMSI) {
		s.subscribers.prefetch(after - 1)
		also(uint32(after - 1))
	}
	table.FetchBehind(&w.sessions, &s.sessions.Table, 1)
}
