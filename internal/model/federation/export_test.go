package federation

import "time"

// LookUpNow has the next Check look the names up again, with that resolver.
func (w *Watcher) LookUpNow(resolver Resolver) { w.resolver, w.resolveAt = resolver, time.Time{} }
