package stream

import (
	"testing"

	"baton/internal/base/wire"
)

// sent returns a Set whose one outbox has an entry for each letter. An earlier release made those of old.
func sent(old, present string) *Set {
	s := &Set{}
	add := func(letters string) {
		for _, letter := range []byte(letters) {
			s.To(Key{}).Append([]byte{letter}, Options{Urgent: true})
		}
	}
	s.FollowOldRules()
	add(old)
	s.TakeUpPresentRules()
	add(present)
	return s
}

// deliver offers all that an outbox has, and returns what was taken.
func deliver(t *testing.T, from, to *Set) (taken string) {
	t.Helper()
	out := from.To(Key{})
	b := copyOf(t, new(out.batch(out.first, 0, Position(out.Len()))))
	to.From(Key{}).Accept(b, func(entry []byte) { taken += string(entry) })
	if diverges := b.Diverges(to.Taken(Key{})); diverges != (taken == "") {
		t.Errorf("it took %q of a batch that is said to diverge: %v", taken, diverges)
	}
	return taken
}

func copyOf[T any, P interface {
	*T
	wire.Coder
}](t *testing.T, v P) P {
	t.Helper()
	again := P(new(T))
	if err := wire.Decode(wire.Append(nil, v), again); err != nil {
		t.Fatal(err)
	}
	return again
}

func TestAnInboxTakesOnlyWhatFollowsItsOwnEntries(t *testing.T) {
	for name, c := range map[string]struct {
		before, after *Set
		taken         string
	}{
		"nothing is lost":                     {sent("", "ab"), sent("", "abc"), "c"},
		"the last is":                         {sent("", "ab"), sent("", "axc"), ""},
		"the first is":                        {sent("", "ab"), sent("", "xbc"), ""},
		"an upgrade":                          {sent("ab", ""), sent("ab", "c"), "c"},
		"an upgrade with old entries waiting": {sent("ab", ""), sent("abc", "d"), "cd"},
		"after an upgrade":                    {sent("a", "b"), sent("a", "bc"), "c"},
		"an earlier release's entry is lost":  {sent("ab", ""), sent("a", "xc"), ""},
	} {
		t.Run(name, func(t *testing.T) {
			for dropped := range Position(3) {
				sender, receiver := copyOf(t, c.after), &Set{}
				deliver(t, c.before, receiver)
				sender.To(Key{}).Trim(dropped)
				sender, receiver = copyOf(t, sender), copyOf(t, receiver)
				if taken := deliver(t, sender, receiver); taken != c.taken {
					t.Errorf("with %d dropped, it took %q", dropped, taken)
				}
				lost := c.taken == ""
				if lacks := sender.Lacks(Home, 0, *copyOf(t, new(receiver.Witness(Holder, 0)))); lacks != lost {
					t.Errorf("with %d dropped, the sender is said to lack something: %v", dropped, lacks)
				}
				var pace Sender
				pace.Acknowledge(0, sender.To(Key{}), copyOf(t, new(Receiver).Ack(Feed, receiver.Taken(Key{}), 0, 0)))
				if (pace.Settled == 0) != lost {
					t.Errorf("with %d dropped, the sender may drop %d", dropped, pace.Settled)
				}
			}
		})
	}
}
