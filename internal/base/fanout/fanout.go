// Package fanout asks many parties at once, so that the waits for those that are silent do not add up.
package fanout

import "sync"

// Map calls ask for each party, all at once, and returns their answers in the parties' order.
func Map[P, A any](parties []P, ask func(P) A) []A {
	answers, _ := Try(parties, func(p P) (A, error) { return ask(p), nil })
	return answers
}

// Try is Map for a question that may fail. One party's failure does not stop the others.
func Try[P, A any](parties []P, ask func(P) (A, error)) (answers []A, failures []error) {
	answers, failures = make([]A, len(parties)), make([]error, len(parties))
	var asking sync.WaitGroup
	for i, party := range parties {
		asking.Go(func() { answers[i], failures[i] = ask(party) })
	}
	asking.Wait()
	return answers, failures
}
