package fanout

import "time"

const (
	// pagesAtOnce is how many pages of one list may be on their way.
	pagesAtOnce = 4
	// Pages that take longer than slowPages are read singly. Their link or their server is then the limit, and more would only queue there.
	slowPages = 250 * time.Millisecond
)

// Pages reads a list from one position until another, or until take, which gets the pages in order, returns no later position.
// Once two pages in a row have had one length, it guesses where the next few begin and reads them at once. A wrong guess is discarded.
func Pages[P any](from, end uint64, read func(position uint64) (P, error), take func(P) (next uint64, err error)) error {
	var length uint64
	for guessing := false; from < end; {
		positions := []uint64{from}
		for next := from + length; guessing && next < end && len(positions) < pagesAtOnce; next += length {
			positions = append(positions, next)
		}
		began := time.Now()
		pages, failures := Try(positions, read)
		quick := time.Since(began) < slowPages
		for i := 0; i < len(positions) && positions[i] == from; i++ {
			if failures[i] != nil {
				return failures[i]
			}
			next, err := take(pages[i])
			if err != nil || next <= from {
				return err
			}
			guessing = quick && next-from == length
			from, length = next, next-from
		}
	}
	return nil
}
