// Package loops fails a log entry whose work grows with a table.
//
// The program in rewrite has every loop of the state machines count its turns here, and every call that walks a slice or a map
// its length. While a command is applied, no one run of a loop may be longer than the command's own bytes, and Slack.
// A test sets the quota below Slack, and fills the tables to several times that. Counting is exact, so no machine's speed matters.
//
// The counts are global, so a process may run only one world at a time.
package loops

import (
	"fmt"
	"reflect"
)

// Slack is how many turns a loop may take whatever the command.
const Slack = 96

// bytesPerTurn of a byte string count as one turn: a cache line.
const bytesPerTurn = 64

// Site is one loop or call in the product.
type Site struct {
	Function string // such as home.State.Minute
	Place    string // its file and line
	turns    int    // of its present run
}

// Excess is a run that was too long.
type Excess struct {
	Place, During string
	Turns, Limit  int
}

func (e Excess) String() string {
	return fmt.Sprintf("%s took %d turns during %s, which allows %d", e.Place, e.Turns, e.During, e.Limit)
}

// scope is an entry or a command that is being applied.
type scope struct {
	name  string
	limit int
}

var (
	// Sites is how many there are. It is zero unless the binary was built by rewrite.
	Sites int
	// Excesses has the longest of each function's.
	Excesses = map[string]Excess{}
	// Applied has every member of each union that an entry has been read from, and whether one of its kind was read.
	Applied = map[string]bool{}

	current *scope
)

// At declares a site.
func At(function, place string) *Site {
	Sites++
	return &Site{Function: function, Place: place}
}

// Apply precedes an entry or a command of so many bytes. Call what it returns afterwards.
func Apply(what any, bytes int) (done func()) {
	outer := current
	current = &scope{fmt.Sprintf("%T", what), bytes + Slack}
	return func() { current = outer }
}

// Reading precedes the decoding of a union's member, whose tag is the first byte.
func Reading(members []reflect.Type, encoded []byte) {
	if current == nil || len(encoded) == 0 || int(encoded[0]) >= len(members) || Applied[members[encoded[0]].String()] {
		return
	}
	for tag, member := range members {
		Applied[member.String()] = Applied[member.String()] || tag == int(encoded[0])
	}
}

// Begin precedes a loop.
func (s *Site) Begin() { s.turns = 0 }

// Turn begins each turn of a loop.
func (s *Site) Turn() {
	s.turns++
	s.judge()
}

// Walk passes on a slice or a map that is about to be walked.
func Walk[T any](s *Site, items T) T {
	if current != nil {
		s.turns = reflect.ValueOf(items).Len()
		if _, isBytes := any(items).([]byte); isBytes {
			s.turns /= bytesPerTurn
		}
		s.judge()
	}
	return items
}

func (s *Site) judge() {
	if current != nil && s.turns > current.limit && s.turns > Excesses[s.Function].Turns {
		Excesses[s.Function] = Excess{s.Place, current.name, s.turns, current.limit}
	}
}
