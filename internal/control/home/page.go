package home

import "baton/internal/model/session"

// Page is where the phone of a parked session was last served, and the home's word to it that nobody serves it now.
type Page struct {
	Core    session.CoreID
	Radio   session.Endpoint
	Address session.Address
	Fence   session.Epoch
	Tag     session.Tag
}

// Page returns the page for a session, if it is parked.
func (s *State) Page(id session.ID) (page Page, parked bool) {
	l := s.sessions.Get(id)
	if l == nil || l.owner != 0 || l.doomed {
		return page, false
	}
	page = Page{Radio: l.whereabouts.Radio, Address: l.address, Fence: l.epoch, Tag: l.root.PageTag(l.epoch)}
	for _, transfer := range l.recent {
		if transfer.To != 0 {
			page.Core = transfer.To
		}
	}
	return page, page.Core != 0
}
