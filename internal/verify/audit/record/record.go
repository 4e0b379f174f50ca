// Package record is the audit's evidence: plain events of what phones, far ends,
// the operator and the billing consumer sent and got back, all on one clock.
package record

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"baton/internal/model/session"
)

// Format is the version of the record that this build reads and writes.
const Format = 5

// Kind names an event. Each constant lists the fields that it sets, beyond At and Phone.
type Kind string

// What the driver did.
const (
	Phone    Kind = "phone"     // Cell, Core (its home), Call, Partner, Bytes (a prepaid balance), Standard if it is a standard UE
	Cover    Kind = "cover"     // Cell, Core, Announced (the core that the plan named at Since, if any), and Abrupt if the last core went with no overlap
	Attach   Kind = "attach"    //
	Detach   Kind = "detach"    //
	Restart  Kind = "restart"   // the phone is switched off and on, and loses its memory
	Submit   Kind = "submit"    // Record, Units
	RollCall Kind = "roll_call" // traffic and moves end; every phone now trades full-size packets
	End      Kind = "end"       // the phone's record ends
	Gateway  Kind = "gateway"   // a gateway node had a fault from Since until At: Node, Text, Abrupt if it had not stopped by then
	Lag      Kind = "lag"       // the recorder itself did not run, or left a datagram unread, from Since until At
	Crowded  Kind = "crowded"   // the recorder's processors had no time to spare from Since until At
)

// What a phone or its far end saw. Node, Epoch and Version are those of the core's message, and Session is the phone's.
const (
	Attached Kind = "attached" // Session, Address, Core (its anchor)
	Left     Kind = "left"     // with a ticket or an offer, Core and Next; with an offer, Renounced
	Arrived  Kind = "arrived"  // Session, Address, Resumed
	Saved    Kind = "saved"    // Record
	Refused  Kind = "refused"  // Cause
	Ended    Kind = "ended"    // Cause. For a UE, Text (its last causes), and Registered if it has lost only its PDU session.
	Rejected Kind = "rejected" // a stale or replayed message
	// Downlink is a run of packets that the phone accepted: Since, Voice, Bytes, Units (how many), and
	// Partner (the sender, or the phone itself for its far end).
	Downlink Kind = "downlink"
	// Uplink is a run of the phone's packets that arrived, and the Epoch under which they were
	// carried: Since, Voice, Bytes, Units, and Partner (the receiver, or the phone itself for its far end).
	// For the far end, Node is the gateway node that took them, and Position counts its starts.
	Uplink Kind = "uplink"
	// Lost is a run of packets from the phone or its far end that never arrived,
	// by the times at which they were sent: Since, Voice, Units (how many), Text (the direction).
	Lost Kind = "lost"
	// Air is a run of sealed records that a node transmitted, whether or not
	// the phone took them: Since, Session, and in Bytes how many were packets.
	Air     Kind = "air"
	Doubled Kind = "doubled" // a packet arrived again: Voice, Text (the direction)
	Damaged Kind = "damaged" // a packet arrived changed, at another address, or under an epoch older than its sender's: Text
)

// What only standard UEs and their gNBs saw. A UE knows no epoch, version or session, so its other events have none.
const (
	// Moved is a UE's arrival at the gNB of another Core: Resumed if it came with no handover.
	Moved Kind = "moved"
	// Untaken is a packet that a gNB took from its edge, and that reached no UE. It is noted for the
	// receiver and for a sender that is a phone: Bytes, Text (the direction), Partner (the other end).
	Untaken Kind = "untaken"
	// Irregular is something that an edge did against the standard: Text.
	Irregular Kind = "irregular"
	// AssociationLost is the end of the SCTP association of the gNB at a Core's edge.
	AssociationLost Kind = "association_lost"
)

// Application stands for the program that trades texts through the API, in place of a phone's number.
const Application = -1

// What became of texts. Position is a text's serial number, which rises along each sender's texts.
const (
	TextSent  Kind = "text_sent"  // Position, Partner (the receiver), Units (how many SMS it takes), Report if the sender asked for one
	TextSaved Kind = "text_saved" // Position
	// TextRead is a text at its receiver: Position, Text (what is wrong with it, if anything), and
	// Bytes, which changes when an acknowledgement of a UE's may have been lost.
	TextRead Kind = "text_read"
	// TextReport is a report at the sender: Position, Text (the outcome), Bytes (likewise).
	TextReport Kind = "text_report"
	// Mailbox is what waits for a phone at the end: Units (texts), Bytes (reports).
	Mailbox Kind = "mailbox"
)

// What the operator and the billing consumer saw.
const (
	// Change was asked at Since and answered at At: Text, Version, Bytes (of a top-up), Core (the home that a Create names),
	// and Barred, NoVoice and NoData for what is forbidden afterwards.
	Change Kind = "change"
	// Failed is a request that was refused or never answered: Since, Text, Bytes (of a top-up).
	Failed Kind = "failed"
	// Bill is one reading of a ledger's entry: Home, Position, Node (the serving shard's
	// first), Session, Epoch, Address, and Record and Units, or Up and Down. A text has Units, and Text is SentText or ReceivedText.
	Bill Kind = "bill"
	// Cursor is where a ledger said that it starts, asked at Since: Home, Position.
	Cursor Kind = "cursor"
	// Commit is an acknowledged move of a cursor: Home, Position.
	Commit Kind = "commit"
	// View is the home's last word on a subscriber: Version, Barred, Balance, Bytes (what is held of that), Address, Epoch, Core.
	View Kind = "view"
	// Rebarred is the home's last word on a subscriber that one desk unbarred, and that
	// another then read and barred: Since (when the bar was answered), Barred, Text (the IMSI).
	Rebarred Kind = "rebarred"
	// Pool is a home's count at the end: Home, Units (the addresses that are not free, a session's or in quarantine).
	// Once subscribers have moved, homes lend each other addresses, and one event has the sum for all.
	Pool Kind = "pool"
	// Census follows a reshape: Up (the subscribers that a listing has), Down (those that the homes hold between them).
	Census Kind = "census"
	// Retired is a shard that has been retired and still runs: Text (its name), Units (the subscribers and sessions that it has).
	Retired Kind = "retired"
)

// What the clerks saw of their accounts, which are subscribers with no phone. Account numbers them, from one.
const (
	// Request was first sent at Since, and answered at At: Account, Text (the action), Position (the same in
	// a repeat), Units (the HTTP status, or zero if none said what became of it), and Core, Bytes and Plan as the action needs.
	Request Kind = "request"
	// Shown is an account as the API showed it: Account, Core (its home, or zero if it does not exist), Barred, Prepaid, Balance, Plan.
	Shown Kind = "shown"
	// Plan is what each home said of a plan that two desks had set at once, to the rates Up and Down: Balance (the least rate), Bytes (the greatest).
	Plan Kind = "plan"
)

// What became of the backups. All but the first are seen in the federation that succeeds the one that the rest of the record is about.
const (
	// Backup ran from Since until At, and exited 0.
	Backup Kind = "backup"
	// Restore is the run of `baton restore` that should have finished it: Since, Position (which backup, from zero),
	// Text (the error, if any), Units (how many of the subscribers that nobody touches are missing).
	Restore Kind = "restore"
	// Restored is like Shown, after that, and before any further Request.
	Restored Kind = "restored"
	// Returned is the first session of a phone that stayed on: Session, Epoch.
	Returned Kind = "returned"
)

// The texts that the judge tells apart.
const (
	Kill  = "kill"  // the node forgets everything
	Stop  = "stop"  // the same, once it says that it may
	Pause = "pause" // it leaves its socket unread
	Slew  = "slew"  // its clock runs fast

	TopUp  = "top_up"
	Delete = "delete"
	Create = "create"

	SentText     = "sent_text"
	ReceivedText = "received_text" // from an application
	Delivered    = "delivered"

	Bar        = "bar"
	Unbar      = "unbar"
	SetPlan    = "set_plan"
	SetBalance = "set_balance"
)

// Event is one line of the record. Times count from Header.Start. No two things that phones and far ends saw have the same time.
type Event struct {
	Kind       Kind             `json:"kind"`
	At         time.Duration    `json:"at"`
	Since      time.Duration    `json:"since,omitempty"`
	Phone      int              `json:"phone"`
	Partner    int              `json:"partner,omitempty"` // the phone itself if it calls a far end
	Account    int              `json:"account,omitempty"`
	Cell       session.Cell     `json:"cell,omitempty"`
	Core       session.CoreID   `json:"core,omitempty"`
	Announced  session.CoreID   `json:"announced,omitempty"`
	Home       session.ShardID  `json:"home,omitempty"`
	Node       session.NodeID   `json:"node,omitempty"`
	Session    session.ID       `json:"session,omitempty"`
	Address    session.Address  `json:"address,omitempty"`
	Epoch      session.Epoch    `json:"epoch,omitempty"`
	Next       session.Epoch    `json:"next,omitempty"`
	Version    session.Version  `json:"version,omitempty"`
	Record     session.RecordID `json:"record,omitempty"`
	Cause      session.Cause    `json:"cause,omitempty"`
	Units      uint32           `json:"units,omitempty"`
	Position   uint64           `json:"position,omitempty"`
	Bytes      int64            `json:"bytes,omitempty"`
	Up         int64            `json:"up,omitempty"`
	Down       int64            `json:"down,omitempty"`
	Balance    int64            `json:"balance,omitempty"`
	Text       string           `json:"text,omitempty"`
	Plan       string           `json:"plan,omitempty"`
	Prepaid    bool             `json:"prepaid,omitempty"`
	Call       bool             `json:"call,omitempty"`
	Standard   bool             `json:"standard,omitempty"`
	Registered bool             `json:"registered,omitempty"`
	Report     bool             `json:"report,omitempty"`
	Voice      bool             `json:"voice,omitempty"`
	Abrupt     bool             `json:"abrupt,omitempty"`
	Resumed    bool             `json:"resumed,omitempty"`
	Renounced  bool             `json:"renounced,omitempty"`
	Barred     bool             `json:"barred,omitempty"`
	NoVoice    bool             `json:"no_voice,omitempty"`
	NoData     bool             `json:"no_data,omitempty"`
}

// Header is the record's first line.
type Header struct {
	Format int                       `json:"format"`
	Start  time.Time                 `json:"start"`
	Lease  time.Duration             `json:"lease"`
	Cores  map[string]session.CoreID `json:"cores"`
}

// Log collects events from any goroutine. It keeps them in memory, so that no disk delays a phone.
type Log struct {
	mu     sync.Mutex
	chunks [][]Event
}

// Add appends an event.
func (l *Log) Add(e Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.chunks); n == 0 || len(l.chunks[n-1]) == cap(l.chunks[n-1]) {
		l.chunks = append(l.chunks, make([]Event, 0, 4096))
	}
	last := &l.chunks[len(l.chunks)-1]
	*last = append(*last, e)
}

// Write writes the header and the events as gzipped JSON lines.
func (l *Log) Write(w io.Writer, h Header) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	zipped, err := gzip.NewWriterLevel(w, gzip.BestSpeed)
	if err != nil {
		return err
	}
	lines := json.NewEncoder(zipped)
	h.Format = Format
	if err := lines.Encode(h); err != nil {
		return err
	}
	for _, chunk := range l.chunks {
		for i := range chunk {
			if err := lines.Encode(&chunk[i]); err != nil {
				return err
			}
		}
	}
	return zipped.Close()
}

// Read is the inverse of Log.Write.
func Read(r io.Reader) (h Header, events []*Event, err error) {
	plain, err := gzip.NewReader(bufio.NewReader(r))
	if err != nil {
		return h, nil, err
	}
	lines := json.NewDecoder(plain)
	if err := lines.Decode(&h); err != nil {
		return h, nil, err
	}
	if h.Format != Format {
		return h, nil, fmt.Errorf("the record has format %d, and this build reads %d", h.Format, Format)
	}
	for {
		e := &Event{}
		if err := lines.Decode(e); errors.Is(err, io.EOF) {
			return h, events, nil
		} else if err != nil {
			return h, nil, fmt.Errorf("event %d: %w", len(events)+1, err)
		}
		events = append(events, e)
	}
}
