package peer

import (
	"fmt"
	"slices"
	"strings"

	"baton/internal/base/wire"
	"baton/internal/model/level"
)

// FormatEdgeReport is the first byte of an EdgeReport.
const FormatEdgeReport = 0x4e

// EdgeReport is an edge's word of itself. An edge has no API, so it tells the nodes of its core's first shard, once a second.
type EdgeReport struct {
	Revision   uint64         `json:"revision" doc:"Of the federation file that it goes by"`
	Release    level.Release  `json:"release"`
	GNBs       []GNBReport    `json:"gnbs"`
	Registered int            `json:"registered" doc:"UEs"`
	Connected  int            `json:"connected" doc:"Those of them that are not idle"`
	Sessions   int            `json:"sessions" doc:"PDU sessions"`
	Load       EdgeLoad       `json:"load"`
	Refusal    string         `json:"refusal,omitempty" doc:"Why it has lately refused a gNB"`
	Members    []MemberReport `json:"members,omitempty" doc:"Of a pair, in the order of their nodes"`
	Unmirrored string         `json:"unmirrored,omitempty" doc:"What keeps a pair from having a mirror, if the member that serves knows"`
	EdgeLosses
}

// EdgeLosses is empty until an upgrade to level 7 is finalised.
type EdgeLosses struct {
	LostGNBs  []uint32 `json:"lost_gnbs,omitempty" doc:"The gNBs that have been connected, and are not now"`
	Forgotten int      `json:"forgotten,omitempty" doc:"UEs whose sessions it has lost with its memory, and that it still expects to answer a page"`
	Faulty    bool     `json:"faulty,omitempty" doc:"The refusal is a fault of its own machine"`
}

// EdgeLoad is how full an edge has been for the last 10 s.
type EdgeLoad struct {
	BusyPercent int  `json:"busy_percent" doc:"Of the last 10 s, in which it had work, whether or not it had a processor"`
	Overloaded  bool `json:"overloaded" doc:"It has been full throughout, or has been starved, dropping packets or refusing calls"`
}

// MemberReport is one member of a pair, as the one that serves knows it.
type MemberReport struct {
	Role    string        `json:"role" doc:"active or alone (it serves, with a mirror or without), mirror, copying, waiting, or silent"`
	Release level.Release `json:"release"`
}

// The roles that others act on. Package pair has the rest.
const (
	RoleActive  = "active"
	RoleAlone   = "alone"
	RoleMirror  = "mirror"
	RoleCopying = "copying"
	RoleSilent  = "silent"
)

// HasMirror reports whether a mirror could take over now.
func (r *EdgeReport) HasMirror() bool {
	return slices.ContainsFunc(r.Members, func(m MemberReport) bool { return m.Role == RoleActive })
}

// Runs reports whether one of the edge's nodes does, by its place.
func (r *EdgeReport) Runs(member int) bool {
	return len(r.Members) == 0 && member == 0 || member < len(r.Members) && r.Members[member].Role != RoleSilent
}

// GNBReport is one of an edge's listed gNBs.
type GNBReport struct {
	ID    uint32 `json:"id"`
	Up    bool   `json:"up" doc:"It has completed NG Setup, and its association lasts"`
	UEs   int    `json:"ues"`
	Calls int    `json:"calls" doc:"Those of them that have carried voice in the last 10 to 20 s"`
}

// Code implements wire.Coder.
func (r *EdgeReport) Code(c *wire.Codec) {
	wire.Int(c, &r.Revision)
	c.String(&r.Release.Version)
	wire.Int(c, &r.Release.Level)
	wire.List(c, &r.GNBs, func(g *GNBReport, c *wire.Codec) {
		wire.Int(c, &g.ID)
		c.Bool(&g.Up)
		wire.Int(c, &g.UEs)
		wire.Int(c, &g.Calls)
	})
	wire.Int(c, &r.Registered)
	wire.Int(c, &r.Connected)
	wire.Int(c, &r.Sessions)
	c.String(&r.Refusal)
	hasLosses := len(r.LostGNBs) > 0 || r.Forgotten > 0 || r.Faulty
	if c.Reading() && c.More() || len(r.Members) > 0 || r.Load != (EdgeLoad{}) || hasLosses { // level 6 has added these
		wire.List(c, &r.Members, func(m *MemberReport, c *wire.Codec) {
			c.String(&m.Role)
			c.String(&m.Release.Version)
			wire.Int(c, &m.Release.Level)
		})
		c.String(&r.Unmirrored)
		wire.Int(c, &r.Load.BusyPercent)
		c.Bool(&r.Load.Overloaded)
	}
	if c.Reading() && c.More() || hasLosses { // and level 7 these
		wire.List(c, &r.LostGNBs, func(id *uint32, c *wire.Codec) { wire.Int(c, id) })
		wire.Int(c, &r.Forgotten)
		c.Bool(&r.Faulty)
	}
}

// Message encodes the report for the mesh, as the nodes of a level read it.
func (r *EdgeReport) Message(inForce level.Level) []byte {
	told := *r
	if inForce < level.V7 {
		told.EdgeLosses = EdgeLosses{}
	}
	return wire.Append([]byte{FormatEdgeReport}, &told)
}

// GNBsUp counts the gNBs that are up.
func (r *EdgeReport) GNBsUp() (up int) {
	for _, g := range r.GNBs {
		if g.Up {
			up++
		}
	}
	return up
}

// Impairments says, for an operator, what leaves some of the edge's UEs with no service or endangers their sessions.
// Each continues a sentence that begins with the edge's name.
func (r *EdgeReport) Impairments() (found []string) {
	switch hasUEs := r.Registered+r.Forgotten > 0; {
	case hasUEs && len(r.LostGNBs) > 0:
		ids := strings.ReplaceAll(strings.Trim(fmt.Sprint(r.LostGNBs), "[]"), " ", ", ")
		found = append(found, fmt.Sprintf("has lost gNB %s, whose UEs have no service; check that gNB and its link, or take it out of the federation file", ids))
	case hasUEs && r.GNBsUp() == 0:
		found = append(found, "has no gNB, so its UEs have no service; check the gNBs and their links")
	}
	if r.Forgotten > 0 {
		found = append(found, fmt.Sprintf("has forgotten its UEs, and %d have yet to answer a page", r.Forgotten))
	}
	if r.Faulty {
		found = append(found, "has a fault: "+r.Refusal)
	}
	return found
}
