package simfile

import (
	"errors"
	"regexp"
)

// An encrypted key looks like any other, so only a file's own words can show one.

var errTransportKey = errors.New("the keys are encrypted under a transport key; have them decrypted first")

// transportKey matches a vendor's line that names one. Zero stands for none.
var transportKey = regexp.MustCompile(`(?i)^\W*transport[_ ]?key(?:[_ ]?(?:index|id))?\W+(?:0x)?0*(?:(?:[a-z]+[_-]?0*)?[1-9]|0[a-f]\b|[[:xdigit:]]{0,31}[1-9a-f][[:xdigit:]]{7})`)

const (
	undone = `(decrypted|deciphered|unwrapped)`
	means  = `(with|by|from|using|under|the|a|aes|[3t]?des|\d+|transport[ _]?key)`
)

var (
	encrypted = regexp.MustCompile(`(?i)(\b|_)(enc(\b|_|ry|iph)|cipher|crypt|wrapped|[3t]?des(\b|_)|aes|transport[ _]?key|decrypt(ion|ing)?\b|decipher\b|unwrap\b)`)
	// stillToDo matches "not yet decrypted" and "to be unwrapped".
	stillToDo = regexp.MustCompile(`(?i)\b(not|un|be|until)[ _-]*(yet )?` + undone)
	// plain matches what has those words and means a plain key: a denial, or how it was decrypted.
	plain = regexp.MustCompile(`(?i)\b((not?|non|un|without)[ _-]*(aes[ -]*)?(enc\w*|cipher\w*|wrapped|transport[ _]?key)|no decryption|(` +
		undone + `|after decryption)([ _-]*` + means + `)*\b)`)
	// milenageKey matches a note that says no more than what kind of key Milenage takes.
	milenageKey = regexp.MustCompile(`(?i)\((\W*(hex|key))*\W*(aes[ _-]?128|128[ -]?bit aes)(\W*(hex|key))*\W*\)`)
)

// saysEncrypted is true of "Ki (AES encrypted)", and false of "Ki (not encrypted)", "Ki (hex encoded)" and "K (AES-128)".
func saysEncrypted(name string) bool {
	return stillToDo.MatchString(name) || encrypted.MatchString(plain.ReplaceAllString(milenageKey.ReplaceAllString(name, " "), " "))
}
