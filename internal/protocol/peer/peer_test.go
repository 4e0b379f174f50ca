package peer

import (
	"testing"

	"baton/internal/base/wire"
	"baton/internal/base/wire/wiretest"
)

func FuzzFeedEntries(f *testing.F) { wiretest.FuzzUnion(f, FeedEntries) }

func FuzzReports(f *testing.F) { wiretest.FuzzUnion(f, Reports) }

func FuzzBill(f *testing.F) { wiretest.FuzzUnion(f, wire.NewUnion(&Bill{})) }
