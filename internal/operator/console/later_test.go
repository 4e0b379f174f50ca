package console_test

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/operator/api/access"
	"baton/internal/operator/api/client"
	"baton/internal/operator/console/browsertest"
	"baton/internal/protocol/admin"
)

func (f *fake) openOn(t *testing.T, imsi string) *browsertest.Browser {
	b := f.open(t, access.Admin)
	b.Type("#search", imsi)
	b.Shows("#facts", imsi)
	return b
}

func TestAnUnansweredTopUpIsNotSentOnTopOfItsReplacement(t *testing.T) {
	f := startFake(t, 2, nil)
	b := f.openOn(t, "001010000000007")
	f.with(func() { f.homeDown = true })
	b.Type("#megabytes", "20\r")
	b.Shows("#outcome", "did not answer")
	f.with(func() {
		f.homeDown, f.subscribers[7].BalanceBytes = false, 25e6
		f.subscribers[7].Profile.Version++
	})
	b.Shows("#strays", "20 MB for 001010000000007")
	f.hasBalance(t, 7, 25e6)
	b.Click("#strays button")
	b.Shows("#facts", "Balance45 MB")
}

// The limit of bug 159: the other address cannot list the first top-up, so the clerk enters it anew.
func TestAnUnansweredTopUpStaysAtItsAddressAndIsNotAddedUnasked(t *testing.T) {
	t.Parallel()
	const imsi = "001010000000007"
	f := startFake(t, 2, nil)
	f.serve(t, "ground-2.0.0")
	b := f.openOn(t, imsi)
	f.with(func() { f.homeDown = true })
	b.Type("#megabytes", "20\r")
	b.Shows("#outcome", "did not answer")

	b.Go(f.otherURL + "/#token=" + f.token(t, access.Admin))
	b.Shows("#health", "All well")
	f.with(func() { f.homeDown = false })
	b.Type("#search", imsi)
	b.Shows("#facts", imsi)
	b.Type("#megabytes", "20\r")
	b.Shows("#outcome", "Added 20 MB")

	b.Go(f.url)
	b.Shows("#strays", "20 MB for "+imsi)
	f.hasBalance(t, 7, 25e6)
}

func TestABarHasAKeyAndWaitsForNoTopUp(t *testing.T) {
	f := startFake(t, 2, nil)
	b, stall := f.openOn(t, "001010000000007"), make(chan struct{})
	defer close(stall)
	f.with(func() { f.stall = stall })
	b.Type("#megabytes", "20\r")
	b.Click("#bar")
	b.Shows("#outcome", "Barred.")
	f.with(func() {
		if f.lastKey == "" {
			t.Error("the browser's own repeat of the request would be made again")
		}
		f.subscribers[7].Profile.Barred = false
		f.subscribers[7].Profile.Version++
	})
	b.Until(`document.getElementById("outcome").textContent.includes("Barred")`, "false")
}

func TestARowThatIsChosenShowsNothingOld(t *testing.T) {
	f := startFake(t, 2, nil)
	b := f.open(t, access.Admin)
	b.Has("#found tr", 20)
	f.with(func() { f.subscribers[0].BalanceBytes = 9e6 })
	const clickAndRead = `(document.querySelector("#found button").click(), document.getElementById("facts").textContent)`
	if facts := b.Eval(clickAndRead); strings.Contains(facts, "5 MB") {
		t.Errorf("it shows %s", facts)
	}
	b.Shows("#facts", "Balance9 MB")
}

func TestAnAddressSignsInOnceAndSigningOutWaitsForNoNode(t *testing.T) {
	f := startFake(t, 2, nil)
	operator, err := client.Open(f.dir)
	if err != nil {
		t.Fatal(err)
	}
	defer operator.Close()
	url, err := operator.ConsoleURL(t.Context())
	if err != nil || strings.Contains(url, f.token(t, access.Admin)) {
		t.Fatal(url, err)
	}
	b := browsertest.Open(t, url)
	b.Click("#found button")
	b.Shows("#facts", "001010000000000")
	const seen = `document.body.innerText.includes("0010100000")`
	if got := b.Eval(fmt.Sprintf(`(document.getElementById("sign-out").click(), %s)`, seen)); got != "false" {
		t.Error("a subscriber stays on the screen until the node has served the next page")
	}
	b.Type("#token", "")
	b.Go("about:blank")
	b.Go(url)
	b.Shows("#sign-in-error", "has been used")
}

func TestASiteWhoseShardIsSilentIsUnknown(t *testing.T) {
	f := startFake(t, 2, nil)
	f.with(func() { f.statuses[2], f.statuses[plane(1)].DisksStuck = nil, []int{2} })
	b := f.open(t, access.Reader)
	b.Shows("#sites", "ground-2? of 3")
	b.Shows("#troubles", "plane-1.0.2 has a disk that finishes no write")
	f.with(func() {
		f.statuses[1].FollowerWarnings = []admin.FollowerWarning{{Replica: 1, Warning: admin.Warning{Text: "its certificate ends"}}}
	})
	b.Shows("#troubles", "ground-1.0.1: its certificate ends")
}
