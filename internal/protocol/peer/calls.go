package peer

import "baton/internal/base/wire"

// Calls is what a gateway hears of phones in calls. It tells the ground each second, for operators only.
type Calls struct {
	Talking uint32 `json:"talking" doc:"Phones whose voice arrived in the last second"`
	Silent  uint32 `json:"silent" doc:"Phones unheard for over 300 ms in the last second, while the far end talked on"`
	Total   Voice  `json:"total" doc:"Since the gateway started"`
	Lately  Voice  `json:"lately" doc:"The frames of the last 10 s, and the drops of the last minute"`
	Life    uint32 `json:"-"` // of the gateway, with which Total begins again
}

// Voice counts phones' frames.
type Voice struct {
	Sent  uint64 `json:"sent" doc:"Going by the numbers of those that arrived"`
	Heard uint64 `json:"heard"`
	Drops uint64 `json:"drops" doc:"Silences of over 300 ms in a call, counted as they end"`
}

// Plus returns v and the rise from one reading to a later one.
func (v Voice) Plus(from, to Voice) Voice {
	return Voice{v.Sent + to.Sent - from.Sent, v.Heard + to.Heard - from.Heard, v.Drops + to.Drops - from.Drops}
}

// Code implements wire.Coder.
func (m *Calls) Code(c *wire.Codec) {
	wire.Int(c, &m.Talking)
	wire.Int(c, &m.Silent)
	wire.Int(c, &m.Life)
	for _, v := range []*Voice{&m.Total, &m.Lately} {
		wire.Int(c, &v.Sent)
		wire.Int(c, &v.Heard)
		wire.Int(c, &v.Drops)
	}
}
