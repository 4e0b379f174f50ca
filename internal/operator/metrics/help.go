package metrics

// counterHelp explains the counters that an operator is likely to graph. Any other counter's help only repeats its name.
var counterHelp = map[string]string{
	"activations":           "Sessions that have arrived at the shard. Every replica counts them all.",
	"releases":              "Sessions that have left the shard. Every replica counts them all.",
	"packets_passed_on":     "Packets sent to the other core of a handover.",
	"emergency_uses":        "Uses of the emergency service that began at this replica, or moved to it.",
	"radio_records_doubted": "Radio records that this node could not tell from replays, because it had restarted.",

	"overloaded_seconds":       "Time for which the process has shed any packets.",
	"refusing_calls_seconds":   "Time for which the process has shed new calls.",
	"shedding_calls_seconds":   "Time for which the process has shed established calls.",
	"dropped_data_for_room":    "Data packets shed under overload.",
	"dropped_second_leg":       "Second copies of voice packets shed under overload.",
	"dropped_new_call":         "Packets of new calls shed under overload.",
	"dropped_established_call": "Packets of established calls shed under overload.",
	"call_refusals_sent":       "Times that the node told a sender that there is no room for its call.",
	"calls_refused":            "Calls that the shard refused because its budget was full.",
	"calls_displaced":          "Admitted calls that the shard ended to make room.",
	"dropped_no_place":         "Packets of calls that were refused or displaced.",
	"late_turns":               "Rounds of the packet loop that began over 20 ms late. The node is short of processor time.",
	"datagrams_swamped":        "Datagrams dropped unread, since the node stayed over 500 ms behind. It is far short of processor time.",
	"dropped_late":             "Packets dropped because they had waited too long.",

	"interface_read_bytes":    "Bytes that a gateway read from its TUN interface.",
	"interface_written_bytes": "Bytes that a gateway wrote to its TUN interface. This is the uplink that is billed.",
	"interface_writes_failed": "Writes to a gateway's TUN interface that failed.",
	"dropped_no_route":        "Packets for an address that a gateway's machine cannot reach.",
	"dropped_denied":          "Packets for an address that a gateway keeps closed to phones.",
	"dropped_to_federation":   "Packets that a gateway dropped because they were for a node's address.",
	"dropped_unsendable":      "Packets from a gateway's interface that were too long, or not IPv4.",
	"packets_held_unheard":    "Packets that waited at a gateway because no anchor replica heard it.",
	"voice_frames_resent":     "Voice packets that a gateway sent again because an anchor replica had failed.",

	"edge_packets_late": "Uplink packets that waited over 10 ms to be read. If this keeps rising, the edge is short of processor time.",
	"edge_packets_shed": "Packets dropped because the edge was overloaded. Give it more processors, or its core another edge.",
	"edge_busy_notices": "Times that the edge asked another to hold back its idle UEs.",

	"roamers_admitted": "Registrations of partners' subscribers that succeeded.",
	"roamers_refused":  "Registrations of partners' subscribers that were refused.",
	"roamers_deferred": "Registrations of partners' subscribers that were told to try later.",
}
