package home

import (
	"cmp"

	"baton/internal/model/session"
)

// Page is where a session's phone was last served, and the home's word to it that nobody serves it now, or can be reached who does.
type Page struct {
	Core    session.CoreID
	Radio   session.Endpoint
	Address session.Address
	Fence   session.Epoch // under which it is parked, or zero if it has an owner
	Tag     session.Tag
}

// Page returns the page for a session, if it has one.
func (mb *mobility) Page(id session.ID) (page Page, ok bool) {
	l := mb.sessions.Get(id)
	if l == nil || l.terminated {
		return page, false
	}
	page = Page{Core: l.owner.Core(), Radio: l.whereabouts.Radio, Address: l.address}
	if l.owner == 0 {
		page.Fence = l.epoch
		for _, transfer := range l.recent {
			page.Core = cmp.Or(transfer.To, page.Core)
		}
	}
	page.Tag = l.root.PageTag(page.Fence)
	return page, page.Core != 0
}
