package console_test

import (
	"testing"
	"time"

	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/console/browsertest"
)

// secondTab opens the same console beside a tab, and signs in there.
func (f *fake) secondTab(t *testing.T, b *browsertest.Browser) *browsertest.Browser {
	b.Eval(`document.body.prepend(Object.assign(document.createElement("a"), {id: "again", href: "/", target: "_blank", textContent: "again"}))`)
	other := b.ClickToNewTab("#again")
	other.Type("#token", f.token(t, access.Admin)+"\r")
	other.Has("#found tr", 20)
	return other
}

// Bug 399.
func TestADelayedUnbarLiftsNoLaterBar(t *testing.T) {
	t.Parallel()
	f, stall := startFake(t, 2, nil), make(chan struct{})
	f.with(func() { f.subscribers[7].Profile.Barred, f.stall = true, stall })
	b := f.openOn(t, "001010000000007")
	b.Click("#unbar")
	b.Shows("#outcome", "Asking")
	f.with(func() { f.subscribers[7].Profile.Version += 2 }) // another desk has lifted the bar, and set it again
	close(stall)
	b.Shows("#outcome", "The bar stands")
	f.with(func() {
		if !f.subscribers[7].Profile.Barred {
			t.Error("the bar is lifted")
		}
	})
}

// Bug 400.
func TestATopUpThatOneTabIsSendingIsNoStrayInAnother(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	b := f.openOn(t, "001010000000007")
	f.with(func() { f.homeDown = true })
	b.Type("#megabytes", "20\r")
	b.Shows("#outcome", "did not answer")
	f.with(func() { f.homeDown, f.loseAnswers = false, true })
	other := f.secondTab(t, b)
	other.Shows("#health", "All well")
	other.Has("#strays li", 0)
	b.Go("about:blank")
	other.Shows("#strays", "20 MB for 001010000000007")
}

func TestTheSearchOutlastsAReloadAndADeletedSubscriberLeavesIt(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	b := f.open(t, access.Admin)
	b.Type("#search", "00101000000002")
	b.Has("#found tr", 10)
	b.Go(f.url)
	b.Has("#found tr", 10)
	b.Click("#found tr:last-child button")
	b.Shows("#facts", "001010000000029")
	f.with(func() { f.subscribers = f.subscribers[:29] })
	b.Has("#found tr", 9)
}

func TestProblemsComeFirstAndOnlyTheyAreRed(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	f.with(func() { f.statuses[plane(1)].GapBuckets[8], f.statuses[plane(2)].ReplicasUp[1] = 50, false })
	b := f.open(t, access.Reader)
	b.Shows("#troubles", "plane-2.0.1 is down")
	b.Until(`document.getElementById("troubles").getBoundingClientRect().bottom < 300`, "true")
	b.Shows("#tiles small.bad", "p99.9")
	b.Has("#tiles strong.bad", 0)
}

func TestARefusedSignInSaysWhy(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	edit := func(change func(*access.Tokens) error) {
		if err := access.EditTokens(f.dir, change); err != nil {
			t.Fatal(err)
		}
	}
	var scraper string
	edit(func(tokens *access.Tokens) (err error) {
		scraper, err = tokens.Add("scraper", access.Monitor)
		return err
	})
	b := f.open(t, access.Reader)
	b.Shows("#health", "All well")
	edit(func(tokens *access.Tokens) error { return tokens.Revoke(string(access.Reader)) })
	b.Shows("#sign-in-error", "revoked")
	b.Type("#token", scraper+"\r")
	b.Shows("#sign-in-error", "role cannot use the console")
}

// Bug 1806.
func TestAReloadKeepsTheSubscriberThatWasChosen(t *testing.T) {
	t.Parallel()
	const sought, dropped = "001010000000007", "001010000000009"
	f := startFake(t, 2, nil)
	f.with(func() {
		f.events = []event.Event{{Kind: event.Silence, Symptom: session.SymptomNoCover, LengthMs: 500, IMSI: session.IMSI([]byte(dropped)), UnixMs: time.Now().UnixMilli() - 10_000}}
	})
	b := f.openOn(t, sought)
	b.Click("#show-drops")
	b.Click("#timeline button")
	b.Shows("#facts", dropped)
	b.Go(f.url)
	b.Shows("#found", sought)
	b.Shows("#facts", dropped)
	b.Click("#bar")
	b.Shows("#outcome", "Barred")
	f.with(func() {
		if f.subscribers[7].Profile.Barred || !f.subscribers[9].Profile.Barred {
			t.Error("the bar has hit the wrong one")
		}
	})
	b.Type("#search", "001010000000008")
	b.Shows("#facts", "001010000000008")
	b.Go(f.url)
	b.Shows("#facts", "001010000000008")
}

// Bug 1806. The browser loads the page anew only for the second address.
func TestAUsedAddressSignsAnAdministratorsTabOut(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	for _, address := range []string{"/#ticket=used", "/?#ticket=used"} {
		b := f.openOn(t, "001010000000007")
		b.Go(f.url + address)
		b.Shows("#sign-in-error", "has been used")
		b.Until(`sessionStorage.getItem("baton-token")`, "null")
	}
}
