package serving

import (
	"iter"
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/quota"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Prefetch brings into the cache the sessions that some messages, commands or feed entries name. It changes nothing.
func (s *State) Prefetch(items []wire.Coder) {
	for _, item := range items {
		if named, ok := item.(interface{ Session() session.ID }); ok {
			s.batch.Want(named.Session())
		}
	}
	s.fetch()
}

func (s *State) fetch() {
	for _, e := range table.FetchBehind(&s.batch, &s.sessions, unsafe.Sizeof(entry{})) {
		memory.PrefetchAll(e.Held)
	}
}

// fetchDrafts brings in the first drafts of a list, and their sessions.
func (s *State) fetchDrafts(list []*draft) {
	list = list[:min(len(list), table.BatchSize, quota.Rows)]
	memory.PrefetchEach(list, unsafe.Sizeof(draft{}))
	for _, d := range list {
		s.batch.Want(d.ID)
	}
	s.fetch()
}

// fetched lists items, each once the session that it names is in the cache.
func fetched[T any](s *State, items []T, id func(*T) session.ID) iter.Seq2[int, *T] {
	return func(yield func(int, *T) bool) {
		for i := range items {
			if i%table.BatchSize == 0 {
				for j := i; j < min(i+table.BatchSize, len(items)); j++ {
					s.batch.Want(id(&items[j]))
				}
				s.fetch()
			}
			if !yield(i, &items[i]) {
				return
			}
		}
	}
}
