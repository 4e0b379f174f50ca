package proxy

// figure is one of the proxy's counters.
type figure uint8

const (
	registrations figure = iota
	registrationsRefused
	secretsAsked
	handoversBegun
	handoversFailed
	handoversCancelled
	handoversOut
	handoversIn
	lastStatesMissed
	cancelsOvertaken
	packetsForwarded
	forwardsDropped
	countsAbandoned
	restored
	rescued
	malformed
	busySaid
	figureCount
)

var figureNames = [figureCount]string{
	registrations:        "attaches_relayed",
	registrationsRefused: "attaches_refused",
	secretsAsked:         "epoch_secrets_asked",
	handoversBegun:       "proxy_handovers_begun",
	handoversFailed:      "proxy_handovers_failed",
	handoversCancelled:   "proxy_handovers_cancelled",
	handoversOut:         "proxy_handovers_out",
	handoversIn:          "proxy_handovers_in",
	lastStatesMissed:     "edge_last_states_missed",
	cancelsOvertaken:     "edge_cancels_overtaken",
	packetsForwarded:     "edge_packets_forwarded",
	forwardsDropped:      "edge_forwards_dropped",
	countsAbandoned:      "edge_counts_abandoned",
	restored:             "proxy_ues_restored",
	rescued:              "proxy_ues_rescued",
	malformed:            "edge_messages_malformed",
	busySaid:             "edge_busy_notices",
}

type figures [figureCount]uint64

// Counters adds the proxy's and the mesh's counters to others of the same names. All only rise.
func (p *Proxy) Counters(byName map[string]uint64) {
	for f, n := range p.figures {
		byName[figureNames[f]] += n
	}
	byName["edge_flows_refused"] += p.beam.RefusedFlows()
	if p.own != nil {
		p.own.Counters(byName)
	}
}
