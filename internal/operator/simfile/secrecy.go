package simfile

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"

	"baton/internal/operator/api/model"
)

// Any cell may hold a key, since columns slip and lines run together. So a message shows a cell only by way of shown.

var uuid = regexp.MustCompile(`^[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)

// shortestKey is the length of 128 bits in base64.
const shortestKey = 22

// shown quotes a cell that is too short to be a key.
func shown(cell string) string {
	if n := utf8.RuneCountInString(cell); n >= shortestKey {
		return fmt.Sprintf("of %d characters", n)
	}
	return strconv.Quote(cell)
}

// mayBeKey is for names, which may be long.
func mayBeKey(name string) bool { return model.KeyLike.MatchString(name) && !uuid.MatchString(name) }

// hasKeys reports whether cells have a key, or what an export has in its place. They are then no title or comment.
func hasKeys(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return mayBeKey(cell) || text(cell) == Unchanged })
}
