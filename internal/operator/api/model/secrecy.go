package model

import (
	"errors"
	"regexp"
)

// KeyLike matches a SIM's key, or most of one, in hex or base64.
var KeyLike = regexp.MustCompile(`[[:xdigit:]]{2}(?:[ :-]?[[:xdigit:]]{2}){11,}|[A-Za-z0-9+/]{22}==`)

// WithoutKeys is for an error that may quote a key which was given in the wrong place.
func WithoutKeys(err error) error {
	if err == nil || !KeyLike.MatchString(err.Error()) {
		return err
	}
	return errors.New(KeyLike.ReplaceAllString(err.Error(), "(what looks like a key)"))
}
