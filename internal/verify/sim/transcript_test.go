package sim

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// transcriptSeeds is how many timings each transcript must hold under.
const transcriptSeeds = 4

// TestTranscripts plays the files in testdata/transcripts. story_test.go defines their statements.
func TestTranscripts(t *testing.T) {
	seeds := max(transcriptSeeds, *takes)
	if flag.Lookup("rewrite").Value.String() == "true" {
		seeds = 1
	}
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		t.Parallel()
		for seed := range seeds {
			playTranscript(t, path, seed)
		}
	})
}

func playTranscript(t *testing.T, path string, seed uint64) {
	st := newStory(newWorld(seed, steps()))
	datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
		st.lines = nil
		v := st.play(func() { st.tell(d) })
		if v != nil {
			d.Fatalf(t, "seed %d: %v\nafter:\n%s", seed, v, strings.Join(st.lines, "\n"))
		}
		switch {
		case d.Cmd != "show":
			return ""
		case sameLines(st.lines, d.Expected):
			return d.Expected
		}
		return strings.Join(st.lines, "\n")
	})
	v := st.play(st.end)
	if v != nil {
		t.Errorf("seed %d, once everything had healed: %v", seed, v)
	}
}

// sameLines ignores order, much of which is an accident of timing. Where it matters, a transcript has a condition.
func sameLines(lines []string, text string) bool {
	expected := strings.FieldsFunc(text, func(r rune) bool { return r == '\n' })
	return slices.Equal(slices.Sorted(slices.Values(lines)), slices.Sorted(slices.Values(expected)))
}
