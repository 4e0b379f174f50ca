package sim

import (
	"time"

	"baton/internal/model/session"
)

// This file puts links in trouble. Each function returns what heals them.

// trouble is what a fault adds to a link.
type trouble struct {
	cuts    int
	lossPct int
	delay   time.Duration
}

func (w *world) afflict(links []*link, t trouble) (heal func()) {
	add := func(sign int) {
		for _, l := range links {
			l.cuts += sign * t.cuts
			l.lossPct += sign * t.lossPct
			l.delay += time.Duration(sign) * t.delay
		}
	}
	add(1)
	return func() { add(-1) }
}

// hold has links keep every datagram for that long, and then deliver them in order. It needs no healing.
func (w *world) hold(links []*link, d time.Duration) {
	for _, l := range links {
		l.heldUntil = max(l.heldUntil, w.now+d)
	}
}

// linksFrom returns the links from one set of nodes to another.
func (w *world) linksFrom(from, to []*node) (links []*link) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				links = append(links, &w.links[a.place][b.place])
			}
		}
	}
	return links
}

func (w *world) linksBetween(a, b []*node) []*link {
	return append(w.linksFrom(a, b), w.linksFrom(b, a)...)
}

// linksBeyond returns both directions between some nodes and the nodes of every core but one.
func (w *world) linksBeyond(nodes []*node, core session.CoreID) []*link {
	return w.linksBetween(nodes, w.nodesWhere(func(n *node) bool { return n.id.Core() != core }))
}

func (n *node) gatewayLinks() (links []*link) {
	for _, g := range n.w.gateways {
		links = append(links, &n.w.links[n.place][g.place], &n.w.links[g.place][n.place])
	}
	return links
}

func (n *node) radioLinks() []*link { return []*link{&n.toPhones, &n.fromPhones} }

// cut loses what one set of nodes sends to another.
func (w *world) cut(from, to []*node) (heal func()) {
	return w.afflict(w.linksFrom(from, to), trouble{cuts: 1})
}

// sever is cut in both directions.
func (w *world) sever(a, b []*node) (heal func()) {
	return w.afflict(w.linksBetween(a, b), trouble{cuts: 1})
}

// isolate cuts a core off from all the others.
func (w *world) isolate(c session.CoreID) (heal func()) {
	return w.afflict(w.linksBeyond(w.nodesOfCore(c), c), trouble{cuts: 1})
}

// losePhones cuts a node's way to the phones and, if deaf is 1, theirs to it.
func (n *node) losePhones(deaf int) (heal func()) {
	return n.w.afflict(n.radioLinks()[:1+deaf], trouble{cuts: 1})
}

// fade cuts a phone's radio both ways.
func (h *handset) fade() (heal func()) {
	return h.w.afflict([]*link{&h.up, &h.down}, trouble{cuts: 1})
}
