package admin

// The codes of warnings about one node's own files and machine. Its shard's leader does not know of them.
const (
	FileRejected   = "file_rejected"
	FileNotSaved   = "file_not_saved"
	TokensRejected = "tokens_rejected"
	ShortBuffer    = "short_buffer"
)

// OfMachine reports whether the warning is one of those.
func (w Warning) OfMachine() bool {
	return w.Code == FileRejected || w.Code == FileNotSaved || w.Code == TokensRejected || w.Code == ShortBuffer
}
