package admin

import "slices"

// The codes of warnings about one node's own files and machine. Its shard's leader does not know of them.
const (
	FileRejected   = "file_rejected"
	FileBehind     = "file_behind"
	FileNotSaved   = "file_not_saved"
	TokensRejected = "tokens_rejected"
	NameUnresolved = "name_unresolved"
	ShortBuffer    = "short_buffer"
	OneForwarder   = "one_forwarder"
	Overloaded     = "overloaded"
)

// OfMachine reports whether the warning is one of those.
func (w Warning) OfMachine() bool {
	return slices.Contains([]string{FileRejected, FileBehind, FileNotSaved, TokensRejected, NameUnresolved, ShortBuffer, OneForwarder, Overloaded}, w.Code)
}
