// Package quota bounds the work of one command in a shard's log.
//
// Every replica applies the log on the goroutine that also runs Raft and the leases, so all stop at once for as long as a
// command takes. A command may therefore do work in proportion to its own bytes, and beyond that only its quota. What a
// table calls for past that is left in the state, where a later command finds it. TestWork in the simulation enforces this.
package quota

import "math"

// Rows is how many rows of a table one command may change, which takes a few milliseconds.
// It is one of the log's rules, so all replicas must have the same. Only tests change it.
var Rows = 8192

// Looks returns how many rows one command may look at and leave alone.
func Looks() int { return looksPerRow * Rows }

const (
	looksPerRow = 8
	rowBytes    = 128 // about
)

// Left is what a command has left of its quota.
type Left struct{ looks int }

// Whole returns a command's whole quota.
func Whole() Left { return Left{Looks()} }

// Unlimited returns a quota that never runs out, for an entry of a level that had none.
func Unlimited() Left { return Left{math.MaxInt} }

// OneRow returns the quota of work that a command may call for once for each of its own items.
func OneRow() Left { return Left{looksPerRow} }

// Any reports whether the command may go on to another row.
func (q *Left) Any() bool { return q.looks > 0 }

// Look pays for a row that is left alone.
func (q *Left) Look() { q.looks-- }

// Change pays for a row that is changed.
func (q *Left) Change() { q.looks -= looksPerRow }

// Copy pays for some bytes that a row brings with it.
func (q *Left) Copy(bytes int) { q.looks -= bytes * looksPerRow / rowBytes }

// Part returns one part in so many of a command's quota, and at least a row.
func Part(oneIn int) Left { return Left{max(Looks()/oneIn, looksPerRow)} }
