package quota

import "baton/internal/base/wire"

// Round visits each item of a list once, over as many commands as that takes. It is replicated state, and the zero Round is over.
//
// The list is a queue: an item that has been visited and is kept goes to its end, where new ones go too. So the items
// that the round has yet to visit are always the first, and nothing but Step may remove or reorder any.
type Round struct{ left int }

// Begin starts a round of a list of that length. No other may be active.
func (r *Round) Begin(length int) { r.left = length }

// Active reports whether any item is yet to be visited.
func (r *Round) Active() bool { return r.left > 0 }

// Code implements wire.Coder.
func (r *Round) Code(c *wire.Codec) { wire.Int(c, &r.left) }

// Step visits up to Rows items, and drops those for which visit returns true. visit must not change the list.
func Step[T any](r *Round, list *[]*T, visit func(*T) (drop bool)) {
	for range min(r.left, Rows) {
		item := (*list)[0]
		(*list)[0], *list = nil, (*list)[1:]
		r.left--
		if !visit(item) {
			*list = append(*list, item)
		}
	}
}
