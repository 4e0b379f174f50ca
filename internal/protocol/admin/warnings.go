package admin

import "slices"

// The codes of warnings about one node's own files and machine.
const (
	FileRejected    = "file_rejected"
	FileBehind      = "file_behind" // only the previous release raises it
	FileNotPassed   = "file_not_passed"
	FileNotSaved    = "file_not_saved"
	FileDiffers     = "file_differs"
	TokensRejected  = "tokens_rejected"
	TokensUnheard   = "tokens_unheard"
	TokensDoubted   = "tokens_doubted"
	TokensBehind    = "tokens_behind" // and this
	CertificateEnds = "certificate_ends"
	NameUnresolved  = "name_unresolved"
	ShortBuffer     = "short_buffer"
	Overloaded      = "overloaded"
	MarkDropped     = "mark_dropped"
	HistoryStopped  = "history_stopped"
	ClockOff        = "clock_off"
	PartnerFailing  = "partner_failing"
)

// OfMachine reports whether the warning is one of those.
func (w Warning) OfMachine() bool {
	return slices.Contains([]string{FileRejected, FileBehind, FileNotPassed, FileNotSaved, FileDiffers, TokensRejected, TokensBehind, TokensUnheard, TokensDoubted, CertificateEnds, NameUnresolved, ShortBuffer, Overloaded, MarkDropped, HistoryStopped, ClockOff, PartnerFailing}, w.Code)
}

// FollowerWarning is one of those, as a follower has told its leader.
type FollowerWarning struct {
	Replica int `json:"replica"`
	Warning
}
