package billing

import (
	"testing"

	"baton/internal/model/level"
	"baton/internal/model/session"
)

func branchOf(branch, bytes uint64) session.Count {
	return session.Count{Account: session.Account{Session: 1, Credit: 2}, Kind: session.Received, Receiver: branch, Bytes: bytes}
}

func TestTheDownlinkIsTheSumOfItsBranches(t *testing.T) {
	b := newBooks(1)
	for range 2 {
		for _, n := range []session.Count{branchOf(0, 500), branchOf(7, 30), branchOf(8, 4), branchOf(7, 20)} {
			b.merge(n, owner)
		}
		b.restart(t)
	}
	if b.charged[2] != 534 {
		t.Errorf("%d bytes are charged", b.charged[2])
	}
}

// Bug 480.
func TestAnAccountKeepsItsLatestBranchesAndBillsNoneTwice(t *testing.T) {
	const branches = 3 * session.MaxBranches
	b := newBooks(1)
	b.merge(session.Count{Account: session.Account{Session: 1, Credit: 2}, Kind: session.Receipt, Receiver: 9, Bytes: MaxCount}, owner)
	for range 2 {
		for branch := range uint64(branches) {
			b.merge(branchOf(branch, 1), owner)
			b.merge(session.Count{Account: session.Account{Session: 1}, Kind: session.SentToPhones, Receiver: branch, Bytes: 10}, owner)
		}
		b.restart(t)
	}
	tab := b.Get(1)
	if kept := max(len(tab.latest().branches), len(tab.phones.sentBranches)); b.charged[2] != 11*branches || kept != session.MaxBranches {
		t.Errorf("%d bytes are charged, and %d branches kept", b.charged[2], kept)
	}
	if earliest := uint64(branches - session.MaxBranches); b.merge(branchOf(earliest-1, 2), owner) || !b.merge(branchOf(earliest, 2), owner) {
		t.Error("the wrong branches are closed")
	}
}

// Bug 480.
func TestASessionIsCrowdedWhileAsManyBranchesAgainCanStillBeBilled(t *testing.T) {
	for _, kind := range []session.CountKind{session.Received, session.SentToPhones} {
		b, later := newBooks(1), uint64(0)
		for ; !b.Get(1).BranchesCrowd() && later < session.MaxBranches; later++ {
			n := branchOf(session.MaxBranches+later, 1)
			n.Kind = kind
			b.merge(n, owner)
		}
		before := b.charged[2]
		for branch := range later {
			b.merge(branchOf(1+branch, 5), owner)
		}
		if charged := b.charged[2] - before; later > session.MaxBranches/2 || charged != 5*later {
			t.Errorf("behind %d later branches, %d bytes are charged for as many earlier ones", later, charged)
		}
	}
}

// Bug 480. A handover fails every 45 minutes for four months. Each branch's last count comes a week late.
func TestASessionOutlastsAnyNumberOfBranchesUnlessACoreIsAway(t *testing.T) {
	const every, lateBy, branches = 45, KeepMinutes / 45, 4 * session.MaxBranches
	for _, away := range []bool{false, true} {
		b, branch := newBooks(1), uint64(1)
		for ; branch <= branches; branch++ {
			minute, horizon := branch*every, branch*every
			if away {
				horizon = 0
			}
			if b.Get(1).AgeBranches(minute, horizon); b.Get(1).BranchesCrowd() {
				break
			}
			b.merge(branchOf(branch, 1), owner)
			if branch > lateBy {
				b.merge(branchOf(branch-lateBy, 2), owner)
			}
			if branch%100 == 0 {
				b.restart(t)
			}
		}
		lasted, want := branch-1, uint64(branches)
		if away {
			want = session.MaxBranches / 2
		}
		if lasted != want || b.charged[2] != 2*lasted-lateBy {
			t.Errorf("with a core away: %v, it lasts for %d branches, and %d bytes are charged", away, lasted, b.charged[2])
		}
	}
}

func TestAtLevel3TheDownlinkIsOneCount(t *testing.T) {
	b := newBooks(1)
	b.SetLevel(level.At(level.V3))
	b.merge(branchOf(0, 500), owner)
	b.merge(branchOf(7, 30), owner)
	if b.charged[2] != 500 {
		t.Errorf("%d bytes are charged", b.charged[2])
	}
}

func TestReceiptsAreBilledUpToTheSumOfWhatEachBranchHasSent(t *testing.T) {
	b := newBooks(1)
	b.merge(session.Count{Account: session.Account{Session: 1, Credit: 2}, Kind: session.Receipt, Receiver: 9, Bytes: 1000}, owner)
	for _, sent := range [][2]uint64{{0, 400}, {7, 30}, {0, 500}, {7, 20}, {0, 400}} {
		b.merge(session.Count{Account: session.Account{Session: 1}, Kind: session.SentToPhones, Receiver: sent[0], Bytes: sent[1]}, owner)
		b.restart(t)
	}
	if b.charged[2] != 530 {
		t.Errorf("%d bytes are charged", b.charged[2])
	}
}
