package host

import (
	"log/slog"
	"testing"
)

func TestTheNextProcessReadsTheLastListOfNames(t *testing.T) {
	dir, want := t.TempDir(), ""
	for _, list := range []string{"a longer list of names", "shorter.", ""} {
		s, last, err := openNameStore(dir, slog.New(slog.DiscardHandler))
		if err != nil || string(last) != want {
			t.Fatalf("it reads %q for %q: %v", last, want, err)
		}
		s.lists <- append(<-s.spare, list...)
		s.close()
		<-s.done
		want = list
	}
}
