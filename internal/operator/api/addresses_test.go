package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/history/event"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// registers stands in for the homes' registers of addresses and emergencies.
type registers struct {
	*homes
	records map[session.ShardID][]assignment.Record
	silent  session.ShardID
}

// withRegisters gives the first homes a list of records each.
func withRegisters(t *testing.T, lists ...[]assignment.Record) (*fixture, *registers) {
	f := newFixture(t, "ground-1.0.0")
	g := &registers{homes: f.homes, records: map[session.ShardID][]assignment.Record{}}
	for i, records := range lists {
		g.records[f.topology.Homes[i]] = records
	}
	f.server.node = g
	return f, g
}

func (g *registers) Call(ctx context.Context, shard session.ShardID, request any) (any, error) {
	q, ofEmergencies := request.(admin.FindEmergencies)
	if _, ofAddress := request.(admin.FindAssignments); !ofAddress && !ofEmergencies {
		return g.homes.Call(ctx, shard, request)
	}
	if shard == g.silent {
		return nil, admin.ErrUnavailable
	}
	var page admin.AssignmentPage
	for _, r := range g.records[shard] {
		if !ofEmergencies || r.Kind == assignment.Emergency && q.FromUnixMs <= r.UnixMs && r.UnixMs < q.UntilUnixMs {
			page.Records = wire.Append(page.Records, &r)
		}
	}
	return page, nil
}

var someMinute = time.Now().Add(-time.Hour).Truncate(time.Minute).UTC()

func recordAt(second int64, kind assignment.Kind, id session.ID, imsi string) assignment.Record {
	address := session.AddressOf(netip.MustParseAddr("100.64.0.1"))
	return assignment.Record{Kind: kind, UnixMs: someMinute.UnixMilli() + 1000*second, Session: id, IMSI: session.IMSI([]byte(imsi)), Address: address}
}

// Bug 982.
func TestAMinuteNamesEveryHolderOfAnAddress(t *testing.T) {
	const other = "001010000000002"
	f, _ := withRegisters(t, []assignment.Record{
		recordAt(-9, assignment.Assigned, 1, testIMSI), recordAt(4, assignment.Assigned, 2, other), recordAt(58, assignment.Assigned, 3, testIMSI),
	})
	at, until := "at="+someMinute.Format(time.RFC3339), "at_until="+someMinute.Add(time.Minute).Format(time.RFC3339)
	expect(t, f.do(access.Admin, http.MethodGet, "/v1/addresses/100.64.0.1?"+at+"&"+until, ""), http.StatusOK, other)
	expect(t, f.do(access.Admin, http.MethodGet, "/v1/history?address=100.64.0.1&"+at+"&"+until, ""), http.StatusUnprocessableEntity, "both "+other)
	expect(t, f.do(access.Admin, http.MethodGet, "/v1/addresses/100.64.0.1?"+until, ""), http.StatusUnprocessableEntity, "needs an earlier at")
}

// Bug 1060.
func TestAHistoryByAddressIsRefusedWhileAHomeIsSilent(t *testing.T) {
	f, g := withRegisters(t, []assignment.Record{recordAt(0, assignment.Assigned, 1, testIMSI)}, []assignment.Record{recordAt(9, assignment.Assigned, 2, "001010000000002")})
	f.put("ground-1")
	g.silent = f.topology.Homes[1]
	expect(t, f.do(access.Admin, http.MethodGet, "/v1/history?address=100.64.0.1", ""), http.StatusServiceUnavailable, f.topology.ShardName(g.silent))
}

// Bug 744. The subscriber changed homes between the records of a call's two legs.
func TestAnEmergencyWithARecordAtEachOfTwoHomesIsListedOnce(t *testing.T) {
	use := func(second int64, id session.ID) assignment.Record {
		return recordAt(second, assignment.Emergency, id, testIMSI)
	}
	f, _ := withRegisters(t, []assignment.Record{use(-50, 7), use(0, 1)}, []assignment.Record{use(1, 1), use(50, 8)})
	for _, limit := range []string{"1", "2", "3", "200"} {
		uses := 0
		for until := time.Now(); !until.IsZero(); {
			var page model.Emergencies
			must(t, json.Unmarshal(f.do(access.Admin, http.MethodGet, "/v1/emergencies?limit="+limit+"&until="+until.UTC().Format(time.RFC3339Nano), "").Body.Bytes(), &page))
			uses, until = uses+len(page.Uses), page.Next
		}
		if uses != 3 {
			t.Errorf("pages of %s list %d uses, want 3", limit, uses)
		}
	}
}

// Bugs 1366 and 1490. The first session's plane is cut off while its IMSI is given out again.
func TestAnEarlierHoldersLateEmergencyIsMarked(t *testing.T) {
	for _, l := range []level.Level{level.V5, level.V6} {
		t.Run(fmt.Sprint("created at level ", l), func(t *testing.T) { testLateEmergency(t, l) })
	}
}

func testLateEmergency(t *testing.T, l level.Level) {
	records := []assignment.Record{
		recordAt(-600, assignment.Assigned, 1, testIMSI), recordAt(5, assignment.Assigned, 2, testIMSI),
		recordAt(20, assignment.Emergency, 1, testIMSI), recordAt(50, assignment.Emergency, 2, testIMSI),
	}
	if l >= level.V6 {
		records[1].Epoch, records[3].Epoch = 1, 1
	}
	f, _ := withRegisters(t, records)
	for _, state := range f.states {
		state.SetLevel(l)
	}
	created := event.Event{Kind: event.Created, IMSI: session.IMSI([]byte(testIMSI)), UnixMs: someMinute.UnixMilli()}
	useAt := func(second int64) event.Event {
		return event.Event{Kind: event.Emergency, IMSI: created.IMSI, UnixMs: created.UnixMs + 1000*second}
	}
	f.put("ground-1")
	f.server.callNode = func(_ context.Context, _ session.NodeID, request any) (any, error) {
		if request.(event.Query).From > created.UnixMs {
			return event.Page{}, nil
		}
		return event.Page{Events: []event.Event{created, useAt(20), useAt(50)}}, nil
	}
	var page model.Emergencies
	must(t, json.Unmarshal(f.do(access.Admin, http.MethodGet, "/v1/emergencies", "").Body.Bytes(), &page))
	if len(page.Uses) != 2 || page.Uses[0].EarlierHolder || !page.Uses[1].EarlierHolder {
		t.Errorf("the uses are %+v", page.Uses)
	}
	var history model.History
	must(t, json.Unmarshal(f.do(access.Admin, http.MethodGet, "/v1/history?imsi="+testIMSI, "").Body.Bytes(), &history))
	if len(history.Events) != 2 || history.Events[0].At.UnixMilli() != useAt(50).UnixMs {
		t.Errorf("the next holder's history has %d lines", len(history.Events))
	}
}

// Bug 1640. The next holder may be at any home, so a silent one leaves the mark in doubt.
func TestAnEarlierHolderIsMarkedWithNoHistory(t *testing.T) {
	f, _ := withRegisters(t, []assignment.Record{recordAt(-600, assignment.Assigned, 1, testIMSI)})
	f.put("ground-1")
	expect(t, f.do(access.Admin, http.MethodGet, "/v1/addresses/100.64.0.1", ""), http.StatusOK, `"earlier_holder":true`)
	f.setBefore(func(context.Context, session.ShardID, any) error { return admin.ErrUnavailable })
	expect(t, f.do(access.Admin, http.MethodGet, "/v1/addresses/100.64.0.1", ""), http.StatusOK, `"unreachable":["ground-1.0"`)
}

// Bug 1640. Below level 6 only the histories said that an IMSI was given out again, and a restore has none.
func TestAnOldRecordsHolderIsUnknownIfTheHistoriesBeginAfterIt(t *testing.T) {
	for second, unknown := range map[int64]bool{-700: false, -500: true} {
		f, _ := withRegisters(t, []assignment.Record{recordAt(-600, assignment.Assigned, 1, testIMSI)})
		for _, state := range f.states {
			state.SetLevel(level.V5)
		}
		f.put("ground-1")
		f.server.callNode = func(context.Context, session.NodeID, any) (any, error) {
			return event.Page{Whole: []event.Span{{From: someMinute.UnixMilli() + 1000*second, Until: time.Now().UnixMilli()}}}, nil
		}
		var list model.Assignments
		must(t, json.Unmarshal(f.do(access.Admin, http.MethodGet, "/v1/addresses/100.64.0.1", "").Body.Bytes(), &list))
		history := f.do(access.Admin, http.MethodGet, "/v1/history?address=100.64.0.1", "")
		if len(list.Assignments) != 1 || list.Assignments[0].Holder != (model.Holder{HolderUnknown: unknown}) || (history.Code != http.StatusOK) != unknown {
			t.Errorf("with histories from second %d, it is %+v, and its history gets %d", second, list.Assignments, history.Code)
		}
	}
}

// Bug 4013. The ranges changed at second 10, between two sessions' emergencies.
func TestAnIMSAddressIsReadByTheRangesOfItsTime(t *testing.T) {
	const other = "001010000000002"
	f, _ := withRegisters(t, []assignment.Record{
		recordAt(-9, assignment.Assigned, 1, testIMSI), recordAt(1, assignment.Emergency, 1, testIMSI), recordAt(2, assignment.Released, 1, testIMSI),
		recordAt(3000, assignment.Assigned, 2, other), recordAt(3001, assignment.Emergency, 2, other),
	})
	f.topology.Access.IMS.PCSCF = []netip.Addr{netip.MustParseAddr("192.0.2.60")}
	old := f.topology.File
	f.topology.Access.IMS.Addresses, f.topology.Access.IMS.EmergencyAddresses = new(netip.MustParsePrefix("10.0.0.0/10")), new(netip.MustParsePrefix("10.192.0.0/10"))
	f.topology.InheritIMSRanges(&old, someMinute.Add(10*time.Second))
	for address, want := range map[string]string{"10.64.0.1": testIMSI, "10.128.0.1": testIMSI, "10.0.0.1": other, "10.192.0.1": other} {
		var got model.Assignments
		must(t, json.Unmarshal(f.do(access.Admin, http.MethodGet, "/v1/addresses/"+address, "").Body.Bytes(), &got))
		if len(got.Assignments) != 1 || got.Assignments[0].IMSI != want {
			t.Errorf("%s was held by %+v, and not by %s alone", address, got.Assignments, want)
		}
	}
	var page model.Emergencies
	must(t, json.Unmarshal(f.do(access.Admin, http.MethodGet, "/v1/emergencies", "").Body.Bytes(), &page))
	if len(page.Uses) != 2 || page.Uses[0].SOSAddress != "10.192.0.1" || page.Uses[1].SOSAddress != "10.128.0.1" {
		t.Errorf("the uses are %+v", page.Uses)
	}
}
