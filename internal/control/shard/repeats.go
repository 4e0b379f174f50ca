package shard

import (
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/model/session"
)

// Phones, edges and replicas repeat a request until they see its effect. If a slow log took every repeat, it would grow slower still, and
// bars and handovers would wait behind the copies. What a leader has added is applied unless its term ends, so it drops a repeat until then.

// awaited is the requests that are on their way into the log.
type awaited map[any]struct{}

// batchOfReadings names a serving.Readings.
type batchOfReadings struct{ boot, number uint64 }

// askedSecret names a home.GiveSecret. Its repeats get the same answer, whatever else of them has changed.
type askedSecret struct {
	held   session.Ref
	edge   session.NodeID
	number uint64
}

// requestIn returns what a command has in common with its repeats, or nil if it is always to be logged.
func requestIn(command wire.Coder) any {
	switch c := command.(type) {
	case *serving.Readings:
		return batchOfReadings{c.Boot, c.Number}
	case *serving.Submit:
		return *c
	case *serving.Witness:
		again := *c
		again.UnixMs = 0
		return again
	case *serving.Surrender:
		return *c
	case *serving.OpenSurrender:
		return c.Surrender
	case *serving.Ask:
		return *c
	case *serving.AskBack:
		return *c
	case *serving.Release:
		return *c
	case *anchor.Shown:
		return *c
	case *home.GiveSecret:
		return askedSecret{c.Held, c.Edge, c.Number}
	}
	return nil
}

// repeats notes a command, and reports whether the same is on its way already.
func (a awaited) repeats(command wire.Coder) bool {
	request := requestIn(command)
	if request == nil {
		return false
	}
	_, had := a[request]
	a[request] = struct{}{}
	return had
}

// applying must come before the command is applied, which may change it.
func (a awaited) applying(command wire.Coder) { delete(a, requestIn(command)) }
