package mesh

type counter int

// tally holds a value for each counter.
type tally [counters]uint64

const (
	framesSent counter = iota
	frameDatagramsSent
	framesDropped
	framesShed
	framesThrottled
	datagramsSent
	messagesSent
	messagesDelivered
	messagesRefused
	messagesDropped
	segmentsResent
	handshakesDone
	handshakesShed
	peersLost
	peerRestarts
	searches
	searchDatagramsSent
	searchesShed
	detoursTaken
	slowReplicasLeft
	relayed
	malformed
	unknownFormat
	unknownNode
	unknownKeys
	forged
	replayed
	counters
)

var counterNames = [counters]string{
	framesSent:          "frames_sent",
	frameDatagramsSent:  "frame_datagrams_sent",
	framesDropped:       "mesh_frames_dropped",
	framesShed:          "mesh_frames_shed",
	framesThrottled:     "mesh_frames_throttled",
	datagramsSent:       "mesh_datagrams_sent",
	messagesSent:        "mesh_messages_sent",
	messagesDelivered:   "mesh_messages_delivered",
	messagesRefused:     "mesh_messages_refused",
	messagesDropped:     "mesh_messages_dropped",
	segmentsResent:      "mesh_segments_resent",
	handshakesDone:      "mesh_handshakes",
	handshakesShed:      "mesh_handshakes_shed",
	peersLost:           "mesh_peers_lost",
	peerRestarts:        "mesh_peer_restarts",
	searches:            "mesh_searches",
	searchDatagramsSent: "mesh_search_datagrams_sent",
	searchesShed:        "mesh_searches_shed",
	slowReplicasLeft:    "mesh_slow_replicas_left",
	detoursTaken:        "mesh_detours",
	relayed:             "mesh_relayed",
	malformed:           "mesh_rejected_malformed",
	unknownFormat:       "mesh_rejected_unknown_format",
	unknownNode:         "mesh_rejected_unknown_node",
	unknownKeys:         "mesh_rejected_unknown_keys",
	forged:              "mesh_rejected_forged",
	replayed:            "mesh_rejected_replayed",
}

// Counters adds the mesh's counters, all of which only rise.
func (m *Mesh) Counters(into map[string]uint64) {
	for c, name := range counterNames {
		into[name] += m.count[c]
	}
}
