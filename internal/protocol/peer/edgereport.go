package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/level"
)

// FormatEdgeReport is the first byte of an EdgeReport.
const FormatEdgeReport = 0x4e

// EdgeReport is an edge's word of itself. An edge has no API, so it tells the nodes of its core's first shard, once a second.
type EdgeReport struct {
	Revision   uint64        `json:"revision" doc:"Of the federation file that it goes by"`
	Release    level.Release `json:"release"`
	GNBs       []GNBReport   `json:"gnbs"`
	Registered int           `json:"registered" doc:"UEs"`
	Connected  int           `json:"connected" doc:"Those of them that are not idle"`
	Sessions   int           `json:"sessions" doc:"PDU sessions"`
	Refusal    string        `json:"refusal,omitempty" doc:"Why it has lately refused a gNB"`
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
}

// Message encodes the report for the mesh.
func (r *EdgeReport) Message() []byte { return wire.Append([]byte{FormatEdgeReport}, r) }

// GNBsUp counts the gNBs that are up.
func (r *EdgeReport) GNBsUp() (up int) {
	for _, g := range r.GNBs {
		if g.Up {
			up++
		}
	}
	return up
}
