package spool

import (
	"bufio"
	"fmt"
	"io"
	"testing"
)

func TestAReaderThatStallsCostsOnlyLines(t *testing.T) {
	const written = 2 * maxLines
	r, w := io.Pipe()
	s := New(w, "lost %d\n")
	for i := range written {
		if _, err := fmt.Fprintln(s, i); err != nil {
			t.Fatal(err)
		}
	}
	read, lost := 0, 0
	for lines := bufio.NewScanner(r); lost == 0 && lines.Scan(); {
		if _, err := fmt.Sscanf(lines.Text(), "lost %d", &lost); err != nil {
			read++
		}
	}
	if read < maxLines || read+lost != written {
		t.Errorf("of %d lines, %d were read and %d counted as lost", written, read, lost)
	}
}
