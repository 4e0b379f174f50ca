package home

import (
	"testing"

	"baton/internal/protocol/admin"
	"baton/internal/usage/billing"
)

func TestAForgottenConsumerStaysSoUntilItIsBegunAgain(t *testing.T) {
	f, ledger := newFixture(t), &billing.Ledger{}
	cursor := &admin.CommitLedger{Consumer: "trial"}
	f.require(f.Consumers.CommitLedger(ledger, cursor) == nil && f.Consumers.CommitLedger(ledger, &admin.CommitLedger{Consumer: "trial", Forget: true}) == nil, "it cannot begin and end")
	for _, s := range []*State{f.reopened(), f.State} {
		f.require(s.Consumers.CommitLedger(ledger, cursor) != nil && len(s.Consumers.ReadLedger(ledger, &admin.ReadLedger{}).Cursors) == 0, "a late cursor has revived it")
		f.require(s.Consumers.CommitLedger(ledger, &admin.CommitLedger{Consumer: "trial", Reserve: true}) == nil && len(s.Consumers.ReadLedger(ledger, &admin.ReadLedger{}).Cursors) == 0, "another's round has revived it")
		f.require(s.Consumers.CommitLedger(ledger, &admin.CommitLedger{Consumer: "trial", Revive: true}) == nil && s.Consumers.CommitLedger(ledger, cursor) == nil, "it cannot begin again")
	}
}
