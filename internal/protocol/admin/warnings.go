package admin

import "slices"

// The comment on each code is its entry in docs/reference/warnings.md.

// The codes of warnings about a shard.
const (
	// ShardStalled: The node's shard cannot make progress. Start the nodes that it waits for, or mend the network to them.
	ShardStalled = "shard_stalled"
	// HomeUnreachable: The shard has had no recent word from a ground shard, whose subscribers therefore cannot attach or move here. Check that shard, and the link to it.
	HomeUnreachable = "home_unreachable"
	// LeaseEnded: A ground shard has been out of reach for longer than the lease, so this shard no longer serves its subscribers.
	LeaseEnded = "lease_ended"
	// NoGateway: No gateway node for some route answers or is ready, so phones cannot reach that network. Read the gateways' logs.
	NoGateway = "no_gateway"
	// GatewayDown: One gateway node is silent or not ready, and others carry its share. Start it, or retire it.
	GatewayDown = "gateway_down"
	// MoveWillNotFit: A planned handover will bring the shard more calls than it has room for. Announce a move of some of those cells to another core.
	MoveWillNotFit = "move_will_not_fit"
	// OutboxFull: Two million usage records wait to reach the ground, and new ones may be refused. Check the link to the ground, and that billing runs.
	OutboxFull = "outbox_full"
	// LedgerFull: The ledger takes no more charging records. Run each billing job, or end one that is gone with `baton billing forget`.
	LedgerFull = "ledger_full"
	// NoticesFull: The shard makes no more webhook notices. Run `baton billing notify`.
	NoticesFull = "notices_full"
	// NumberContested: An application has a number that a subscriber has too, as an earlier release allowed. The subscriber gets its texts. Take the number from one of them.
	NumberContested = "number_contested"
	// TextsFull: The shard has used 90% of its room for texts. `baton application list` shows whether an inbox is not being read.
	TextsFull = "texts_full"
	// AnchorFull: The shard has given out all its addresses in one ground core's pool. If that is so of every pool, its subscribers cannot attach. Add addresses.
	AnchorFull = "anchor_full"
	// SimContested: A subscriber has replaced its own session five times in quick succession, so two devices may have its SIM. Give it new keys.
	SimContested = "sim_contested"
	// DownlinkDenied: A phone keeps claiming to have lost over a fifth of its downlink, and has been slowed. It cheats, or has a very poor radio. Bar it if it cheats.
	DownlinkDenied = "downlink_denied"
	// CreditHeld: Some prepaid subscribers cannot use their credit, because a core that may have spent it is out of reach. Bring that core back, retire it, or set those balances anew.
	CreditHeld = "credit_held"
	// LateUsage: A core has billed a subscriber over 4 GiB, or 65,536 records, after it had lost the session. Unless it was cut off, revoke its credentials and check those records.
	LateUsage = "late_usage"
	// UsageAwaited: For over a day the shard has lacked the usage of some cores or gateways, so it must keep every ended session on disk. Bring them back, or retire them and lose that usage. If `ledger_full` shows too, run billing.
	UsageAwaited = "usage_awaited"
	// NotRestored: The federation was made from a backup, and serves nobody until `baton restore` has finished.
	NotRestored = "not_restored"
	// StateLost: A ground shard was started from old disks, and lacks changes that other cores have acted on. Take a backup now, and restore it.
	StateLost = "state_lost"
	// StreamUnreadable: Another shard has sent something that this release does not know. Upgrade this shard.
	StreamUnreadable = "stream_unreadable"
	// DiameterDown: The node cannot listen where `access.ims.diameter` says. Give it an address of its machine, and a free port.
	DiameterDown = "diameter_down"
	// TimeStands: Most of the shard's clocks were ahead, and have been set back. Its usage is dated with the time in the text for up to an hour.
	TimeStands = "time_stands"
)

// The codes of warnings that only a look at the whole federation finds.
const (
	// RevisionMissed: The node has missed a change of the federation file. Run `baton apply`.
	RevisionMissed = "revision_missed"
	// TokensMissed: The node has missed a change of the tokens, and may accept a revoked one. Run `baton apply`.
	TokensMissed = "tokens_missed"
	// CertificateRefused: `baton status` does not accept the TLS certificate of the node's API. Give its machine a new bundle.
	CertificateRefused = "certificate_refused"
	// PlansDiffer: A ground shard's plans differ from the first ground shard's. If that lasts, set each plan again.
	PlansDiffer = "plans_differ"
	// MoveUnfinished: A move of subscribers or addresses is under way. Unless `baton apply` is running, run it again, since nothing else finishes a move.
	MoveUnfinished = "move_unfinished"
	// SiteHoldsMajority: The loss of one site would stop this shard. Move a node to another site.
	SiteHoldsMajority = "site_holds_majority"
	// SiteHoldsGateway: The loss of one site would take all the gateway nodes of a route. Add one at another site.
	SiteHoldsGateway = "site_holds_gateway"
)

// The codes of warnings about one node's own files and machine.
const (
	// FileRejected: The node cannot use its `federation.yaml`, and keeps the last good one. Undo the edit, or give the file to `baton apply`.
	FileRejected = "file_rejected"
	// FileNotSaved: The node could not keep a copy of the federation file. Check its disk.
	FileNotSaved = "file_not_saved"
	// FileDiffers: Another node has a different federation file under the same revision. Run `baton apply` with the file that you want.
	FileDiffers = "file_differs"
	// TokensRejected: The node cannot read `tokens.yaml`. Its API serves only monitoring until you mend that file.
	TokensRejected = "tokens_rejected"
	// TokensUnheard: The node started with an empty disk, and has yet to learn the current tokens from its shard. Its API serves only monitoring until then.
	TokensUnheard = "tokens_unheard"
	// TokensDoubted: The node started with an empty disk, and cannot confirm its tokens. Run `baton apply`.
	TokensDoubted = "tokens_doubted"
	// AuditFailing: The node cannot write its audit log, so its API refuses changes. Make room on its disk, or mend that.
	AuditFailing = "audit_failing"
	// CertificateEnds: The API's TLS certificate expires within 30 days. Run `baton enrol`, and give the machine a new bundle.
	CertificateEnds = "certificate_ends"
	// NameUnresolved: A host name in the federation file does not resolve on this node, which keeps its last address. Check DNS.
	NameUnresolved = "name_unresolved"
	// ShortBuffer: The kernel gave the socket less than 4 MiB. Raise `net.core.rmem_max`, as the Debian package does.
	ShortBuffer = "short_buffer"
	// Overloaded: The node is short of processor time, and sheds packets. Give it more, or add shards.
	Overloaded = "overloaded"
	// MarkDropped: The network drops packets with a DSCP mark, so the node sends them unmarked. Have the network pass the mark, or set `unmarked: true`.
	MarkDropped = "mark_dropped"
	// HistoryStopped: The node's database of subscribers' histories has failed. The other replicas have their own. Stop the node, delete `history` in its data directory, and start it.
	HistoryStopped = "history_stopped"
	// ClockOff: The node's clock differs from its shard's by over 10 s. Check the machine's time service.
	ClockOff = "clock_off"
	// PartnerFailing: A roaming partner's subscriber failed to register in the last 5 minutes, and none has succeeded since. Check the partner's AUSF and credentials.
	PartnerFailing = "partner_failing"
)

// OfMachine reports whether the warning is one of those.
func (w Warning) OfMachine() bool {
	return slices.Contains([]string{FileRejected, FileNotSaved, FileDiffers, TokensRejected, TokensUnheard, TokensDoubted, AuditFailing, CertificateEnds, NameUnresolved, ShortBuffer, Overloaded, MarkDropped, HistoryStopped, ClockOff, PartnerFailing}, w.Code)
}

// FollowerWarning is one of those, as a follower has told its leader.
type FollowerWarning struct {
	Replica int `json:"replica"`
	Warning
}
