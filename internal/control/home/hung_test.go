package home

import (
	"testing"
	"time"
)

func TestAHolderThatTakesNoneOfItsFeedLosesItsLease(t *testing.T) {
	f := newFixture(t)
	f.attach(source)
	ask := func(d time.Duration) (renewed bool) {
		for range d / time.Second {
			renewed = f.renewal() > 0
			f.run(time.Second)
		}
		return renewed
	}
	f.require(ask(f.founding.Lease), "it is refused before a whole lease has passed")
	ask(f.founding.Lease + 3*time.Second)
	f.require(f.Feeds.holder(source).expired, "its sessions can never go elsewhere")
	f.leader.Fed(source, f.Feeds.end(source))
	f.require(ask(2*time.Second), "it is refused though it has taken its feed")
}
