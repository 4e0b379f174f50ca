package host

import (
	"bytes"
	"log/slog"
	"testing"

	"baton/internal/edge/records"
)

func TestAMirrorKeepsOnlyAWholeListOfNames(t *testing.T) {
	s, err := openNameStore(t.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	store := records.Open(new(records.Heap))
	follow := func() []byte {
		s.spare <- <-s.spare // the last has been written
		s.follow(store)
		return s.recall()
	}
	for _, length := range []int{3*namesPartBytes + 8, namesPartBytes, 0, 2 * namesPartBytes} {
		list := bytes.Repeat([]byte{byte(length / namesPartBytes)}, length)
		if putNames(store, list); !bytes.Equal(follow(), list) {
			t.Errorf("of %d bytes it has %d", length, len(s.latest))
		}
	}
	putNames(store, make([]byte, 3*namesPartBytes))
	if store.Delete(records.Names, 2); len(follow()) != 2*namesPartBytes {
		t.Error("it has kept part of a list")
	}
}

func TestTheNextProcessReadsTheLastListOfNames(t *testing.T) {
	dir, want := t.TempDir(), ""
	for _, list := range []string{"a longer list of names", "shorter.", ""} {
		s, err := openNameStore(dir, slog.New(slog.DiscardHandler))
		if last := s.recall(); err != nil || string(last) != want {
			t.Fatalf("it reads %q for %q: %v", last, want, err)
		}
		s.keep(func(b []byte) []byte { return append(b, list...) })
		s.close()
		<-s.done
		want = list
	}
}
