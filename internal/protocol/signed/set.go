package signed

import (
	"baton/internal/base/wire"
)

// Set holds the latest document of each ordered kind, and every list of revocations that no other includes.
// It is immutable. Whatever the order in which documents are added, no revision falls and no revocation is lost.
type Set []Document

// Latest returns the document of an ordered kind, or one of revision zero.
func (s Set) Latest(kind Kind) Document {
	for _, d := range s {
		if d.Kind == kind {
			return d
		}
	}
	return Document{}
}

// Find returns the document of a version.
func (s Set) Find(v Version) (Document, bool) {
	for _, d := range s {
		if d.Version == v {
			return d, true
		}
	}
	return Document{}, false
}

// Lacks reports whether the document of a version may add something to the set.
func (s Set) Lacks(v Version) bool {
	if v.Kind != Revocations {
		return v.Revision > s.Latest(v.Kind).Revision
	}
	_, has := s.Find(v)
	return !has
}

// With returns the set with d, and without what d supersedes. Of two documents of one revision, the first stays.
func (s Set) With(d Document) Set {
	if !s.Lacks(d.Version) {
		return s
	}
	var next Set
	for _, old := range s {
		if old.supersedes(d) {
			return s
		}
		if !d.supersedes(old) {
			next = append(next, old)
		}
	}
	return append(next, d)
}

func (d Document) supersedes(other Document) bool {
	if d.Kind == Revocations && other.Kind == Revocations {
		return includesLines(d.Text(), other.Text())
	}
	return d.Kind == other.Kind && d.Revision > other.Revision
}

// Code implements wire.Coder.
func (s *Set) Code(c *wire.Codec) { wire.List(c, (*[]Document)(s), (*Document).Code) }
