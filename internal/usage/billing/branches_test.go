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

func TestAnAccountHasRoomForSoManyBranches(t *testing.T) {
	b := newBooks(1)
	for branch := range uint64(session.MaxBranches) {
		b.merge(branchOf(1+branch, 1), owner)
	}
	if b.merge(branchOf(1<<40, 1), owner) || !b.merge(branchOf(1, 2), owner) || b.charged[2] != session.MaxBranches+1 {
		t.Errorf("%d bytes are charged", b.charged[2])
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
