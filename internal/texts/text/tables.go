package text

import (
	"iter"
	"math/bits"

	"github.com/warthog618/sms/encoding/gsm7/charset"
)

// tables is a choice of national languages for an SMS in 7 bits (TS 23.038 6.2.1.2). A character that the locking table lacks takes two septets.
type tables struct{ locking, single int }

// languages has a bit for each.
type languages uint16

const allLanguages languages = 1<<charset.End - 1

// tablesWith says whose tables have a character.
var tablesWith = indexTables()

type presence struct{ locking, single languages }

func indexTables() map[rune]presence {
	index := map[rune]presence{}
	for language := range charset.End {
		for r := range charset.NewEncoder(language) {
			index[r] = presence{index[r].locking | 1<<language, index[r].single}
		}
		for r := range charset.NewExtEncoder(language) {
			index[r] = presence{index[r].locking, index[r].single | 1<<language}
		}
	}
	return index
}

// tablesFor reads a body once, and yields the choices that have all its characters, with its length in septets. Each locking table
// comes in turn, with the first single table that will do.
func tablesFor(body string) iter.Seq2[tables, int] {
	var (
		characters int
		shifted    [charset.End]int       // by the locking table
		lacking    [charset.End]languages // likewise: the single tables that do not make up for it
	)
	for _, r := range body {
		characters++
		has := tablesWith[r]
		for missing := allLanguages &^ has.locking; missing != 0; missing &= missing - 1 {
			locking := bits.TrailingZeros16(uint16(missing))
			shifted[locking]++
			lacking[locking] |= allLanguages &^ has.single
		}
	}
	return func(yield func(tables, int) bool) {
		for locking := range charset.End {
			// A later single table gives the same septets, under a header that is no shorter.
			if able := allLanguages &^ lacking[locking]; able != 0 && !yield(tables{locking, bits.TrailingZeros16(uint16(able))}, characters+shifted[locking]) {
				return
			}
		}
	}
}
